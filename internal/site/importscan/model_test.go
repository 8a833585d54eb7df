package importscan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

// The model runs the real Scanner and Compare against a source that changes between any two steps, with any page sizes, and
// a crash at any step. All dates are equal. At any step the source stops changing, and the final pass begins.

const modelChangeCount = 3

// omission is a rule that a variant of the model lacks.
type omission string

const (
	omitNothing        omission = ""
	omitWholeKeys      omission = "each page is compared by itself"
	omitDuplicateCheck omission = "a repeated version is accepted"
	omitDocumentOrder  omission = "equal dates are ordered by ID"
	omitNullContent    omission = "a null version is identified by its ID"
	omitInsertion      omission = "additions are always newest"
	omitUnlistedKeys   omission = "keys that the source lacks are not compared"
	omitLocks          omission = "locks are ignored"
	omitSkips          omission = "skips are not reported"
	omitRemovalsFirst  omission = "additions precede removals"
	omitCursorLast     omission = "the cursor is stored before the plan is applied"
	omitNewFinalPass   omission = "the final pass continues the running one"
)

// modelState is copied by value, so a transition replaces a slice instead of changing it.
type modelState struct {
	source      []Version
	changeCount int
	isFinal     bool
	// Durable state.
	local   []LocalVersion
	cursor  string
	skipped []Version
	// Volatile state. window is set while its plan is applied.
	scanner *Scanner
	window  *Window
	plan    Plan
}

func (s modelState) encodeState() string {
	var encoded []byte
	appendFields := func(fields ...string) {
		for _, field := range fields {
			encoded = append(append(encoded, field...), ',')
		}
	}
	appendSequenced := func(version SequencedVersion) {
		appendFields(version.Key, version.ID, version.ETag, strconv.FormatUint(version.Sequence, 36))
	}
	for _, versions := range [][]Version{s.source, s.skipped, s.scanner.pending} {
		for _, version := range versions {
			appendSequenced(SequencedVersion{Version: version})
		}
		appendFields("|")
	}
	for _, version := range s.local {
		appendSequenced(version.SequencedVersion)
	}
	for _, versions := range [][]SequencedVersion{s.plan.Removals, s.plan.Additions} {
		appendFields("|")
		for _, version := range versions {
			appendSequenced(version)
		}
	}
	appendFields("|", strconv.Itoa(s.changeCount), strconv.FormatBool(s.isFinal), s.cursor, s.scanner.afterKey, s.scanner.marker.Key, s.scanner.marker.VersionID)
	if s.window != nil {
		appendFields(s.window.LastKey, strconv.FormatBool(s.window.IsLast))
		for _, skip := range s.plan.Skips {
			appendFields(skip.Key, skip.ID)
		}
	}
	return string(encoded)
}

func (s modelState) restartScan() modelState {
	s.scanner, s.window, s.plan = NewScanner(s.cursor), nil, Plan{}
	return s
}

func isLockedVersion(version Version) bool { return version.ID == "v0" || version.ID == "v2" }

func removeVersion(versions []Version, key, id string) []Version {
	return slices.DeleteFunc(slices.Clone(versions), func(version Version) bool { return version.Key == key && version.ID == id })
}

type model struct {
	omitted omission
	// repeatsKey makes the source list a key from its start if the version of the marker is gone. Otherwise it omits the rest.
	repeatsKey bool
	visited    map[string]bool
	queue      []modelState
	finalCount int
}

func (m *model) addState(state modelState) {
	if encoded := state.encodeState(); !m.visited[encoded] {
		m.visited[encoded], m.queue = true, append(m.queue, state)
	}
}

// changeSource writes a new version, one beneath the newest, or a null version with new or equal content, or removes any version.
func (m *model) changeSource(state modelState) {
	state.changeCount++
	source, name := state.source, strconv.Itoa(state.changeCount)
	added, withoutNull := Version{Key: "a", ID: "v" + name}, removeVersion(source, "a", object.NullVersionID)
	successors := [][]Version{
		slices.Concat([]Version{added}, source),
		slices.Concat([]Version{{Key: "a", ID: object.NullVersionID}}, withoutNull),
		slices.Concat([]Version{{Key: "a", ID: object.NullVersionID, ETag: name}}, withoutNull),
	}
	if len(source) > 0 && source[0].Key == "a" {
		successors = append(successors, slices.Insert(slices.Clone(source), 1, added))
	}
	for _, version := range source {
		successors = append(successors, removeVersion(source, version.Key, version.ID))
	}
	for _, state.source = range successors {
		m.addState(state)
	}
}

func (m *model) listRemainder(source []Version, marker Marker) []Version {
	if index := slices.IndexFunc(source, func(version Version) bool { return marker == Marker{version.Key, version.ID} }); index >= 0 {
		return source[index+1:]
	}
	return source[countLeading(source, func(version Version) bool {
		return version.Key < marker.Key || version.Key == marker.Key && (marker.VersionID == "" || !m.repeatsKey)
	}):]
}

func (m *model) readPage(state modelState, page Page) error {
	scanner := *state.scanner
	scanner.pending, scanner.pendingIDs = slices.Clone(scanner.pending), maps.Clone(scanner.pendingIDs)
	if m.omitted == omitDuplicateCheck {
		clear(scanner.pendingIDs)
	}
	window, err := scanner.AddPage(page)
	if err != nil {
		if state.isFinal && m.omitted == omitNothing || !errors.Is(err, ErrInconsistentListing) {
			return err
		}
		m.addState(state.restartScan())
		return nil
	}
	if m.omitted == omitWholeKeys && len(page.Versions) > 0 {
		window.Versions, window.LastKey = page.Versions, page.Versions[len(page.Versions)-1].Key
	}
	state.scanner, state.window, state.plan = &scanner, &window, m.compareWindow(window, state.local)
	if m.omitted == omitCursorLast {
		state.cursor = window.LastKey
	}
	m.addState(state)
	return nil
}

func (m *model) compareWindow(window Window, stored []LocalVersion) Plan {
	listed := slices.Clone(window.Versions)
	if m.omitted == omitDocumentOrder {
		slices.SortFunc(listed, func(left, right Version) int {
			return cmp.Or(strings.Compare(left.Key, right.Key), strings.Compare(right.ID, left.ID))
		})
	}
	var local []LocalVersion
	for _, version := range stored {
		isListed := slices.ContainsFunc(listed, func(other Version) bool { return other.Key == version.Key })
		if !window.ContainsKey(version.Key) || m.omitted == omitUnlistedKeys && !isListed {
			continue
		}
		index := slices.IndexFunc(listed, func(other Version) bool { return other.Key == version.Key && other.ID == version.ID })
		if m.omitted == omitNullContent && index >= 0 {
			version.Version = listed[index]
		}
		version.IsLocked = version.IsLocked && m.omitted != omitLocks
		local = append(local, version)
	}
	plan := Compare(listed, local)
	if m.omitted == omitInsertion {
		for index := range plan.Additions {
			plan.Additions[index].Sequence = findSequenceBelow(local, sequenceLimit) + uint64(index) + 1
		}
	}
	if m.omitted == omitSkips {
		plan.Skips = nil
	}
	return plan
}

// applyStep applies one change of the plan, or stores the cursor. It fails where a range would refuse the change.
func (m *model) applyStep(state modelState) error {
	switch plan := &state.plan; {
	case len(plan.Removals) > 0 && (m.omitted != omitRemovalsFirst || len(plan.Additions) == 0):
		index := slices.Index(state.local, LocalVersion{SequencedVersion: plan.Removals[0]})
		if index < 0 {
			return fmt.Errorf("removal %v names a locked or absent version", plan.Removals[0])
		}
		state.local, plan.Removals = slices.Delete(slices.Clone(state.local), index, index+1), plan.Removals[1:]
	case len(plan.Additions) > 0:
		added := plan.Additions[0]
		if slices.ContainsFunc(state.local, func(other LocalVersion) bool {
			return other.Key == added.Key && (other.ID == added.ID || other.Sequence == added.Sequence)
		}) {
			return fmt.Errorf("addition %v has the ID or sequence of a local version", added)
		}
		// The fetch fails if the source no longer has the version.
		if plan.Additions = plan.Additions[1:]; slices.Contains(state.source, added.Version) {
			state.local = append(slices.Clone(state.local), LocalVersion{added, isLockedVersion(added.Version)})
			slices.SortFunc(state.local, func(left, right LocalVersion) int {
				return cmp.Or(strings.Compare(left.Key, right.Key), cmp.Compare(left.Sequence, right.Sequence))
			})
		}
	default:
		return m.finishWindow(state)
	}
	m.addState(state)
	return nil
}

func (m *model) finishWindow(state modelState) error {
	for _, skip := range state.plan.Skips {
		if state.isFinal && !slices.Contains(state.skipped, skip.Version) {
			state.skipped = append(slices.Clone(state.skipped), skip.Version)
		}
	}
	switch {
	case !state.window.IsLast:
		state.cursor, state.window, state.plan = state.window.LastKey, nil, Plan{}
	case state.isFinal:
		m.finalCount++
		return checkFinalState(state)
	default:
		state.cursor = ""
		state = state.restartScan()
	}
	m.addState(state)
	return nil
}

// checkFinalState accepts only the skips that no import can avoid: those of locked versions that the source has removed.
func checkFinalState(state modelState) error {
	var imported []Version
	for _, version := range slices.Backward(state.local) {
		if !version.IsLocked || slices.Contains(state.source, version.Version) || !slices.Contains(state.skipped, version.Version) {
			imported = append(imported, version.Version)
		}
	}
	slices.SortStableFunc(imported, func(left, right Version) int { return strings.Compare(left.Key, right.Key) })
	if !slices.Equal(imported, state.source) || len(imported)+len(state.skipped) != len(state.local) {
		return fmt.Errorf("the source has %v, but the import has %v and has skipped %v", state.source, state.local, state.skipped)
	}
	return nil
}

func (m *model) expandState(state modelState) error {
	m.addState(state.restartScan())
	if !state.isFinal {
		final := state
		if final.isFinal = true; m.omitted != omitNewFinalPass {
			final.cursor = ""
			final = final.restartScan()
		}
		m.addState(final)
		if state.changeCount < modelChangeCount {
			m.changeSource(state)
		}
	}
	if state.window != nil {
		return m.applyStep(state)
	}
	remainder := m.listRemainder(state.source, state.scanner.GetMarker())
	for index, last := range remainder {
		if err := m.readPage(state, Page{remainder[:index+1], &Marker{last.Key, last.ID}}); err != nil {
			return err
		}
	}
	return m.readPage(state, Page{Versions: remainder})
}

func (m *model) exploreStates() error {
	m.visited = map[string]bool{}
	m.addState(modelState{source: slices.Concat(makeVersions("a", "v0", object.NullVersionID), makeVersions("b", "w"))}.restartScan())
	for len(m.queue) > 0 {
		state := m.queue[0]
		m.queue = m.queue[1:]
		if err := m.expandState(state); err != nil {
			return err
		}
	}
	return nil
}

func TestFinalPassMakesTheImportEqualToItsSource(t *testing.T) {
	t.Parallel()
	for _, repeatsKey := range []bool{false, true} {
		t.Run(fmt.Sprintf("repeatsKey=%t", repeatsKey), func(t *testing.T) {
			t.Parallel()
			checked := &model{repeatsKey: repeatsKey}
			require.NoError(t, checked.exploreStates())
			require.Positive(t, checked.finalCount)
			t.Logf("%d states, %d of them final", len(checked.visited), checked.finalCount)
		})
	}
}

func TestModelDetectsOmissions(t *testing.T) {
	t.Parallel()
	for _, omitted := range []omission{
		omitWholeKeys, omitDuplicateCheck, omitDocumentOrder, omitNullContent, omitInsertion, omitUnlistedKeys, omitLocks, omitSkips,
		omitRemovalsFirst, omitCursorLast, omitNewFinalPass,
	} {
		t.Run(string(omitted), func(t *testing.T) {
			t.Parallel()
			err := (&model{omitted: omitted, repeatsKey: true}).exploreStates()
			require.Error(t, err)
			t.Log(err)
		})
	}
}
