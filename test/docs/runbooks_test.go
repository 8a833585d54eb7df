package docs

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	// checkCodePattern matches a snake_case literal that is given to a Code constant, a Code field or addFinding.
	// S3 error codes are in CamelCase, and do not match.
	checkCodePattern = regexp.MustCompile(`(?:\bCode\w*(?::|(?:, [\w.]+)? +=) +|addFinding\()"([a-z]+(?:_[a-z]+)+)"`)
	runbookPattern   = regexp.MustCompile("(?m)^### `(\\w+)`$")
)

func TestEveryHealthCheckHasARunbook(t *testing.T) {
	t.Parallel()
	repository := os.DirFS("../..")
	content, err := fs.ReadFile(repository, "docs/operate/runbooks.md")
	require.NoError(t, err)
	page := string(content)

	var documentedCodes []string
	bodies := runbookPattern.Split(page, -1)[1:]
	for index, heading := range runbookPattern.FindAllStringSubmatch(page, -1) {
		code := heading[1]
		documentedCodes = append(documentedCodes, code)
		for _, label := range []string{"**Symptom:**", "**Cause:**", "**Steps:**", "**Risk:**"} {
			require.Contains(t, bodies[index], label, "the runbook of %s", code)
		}
	}
	require.ElementsMatch(t, listHealthCheckCodes(t, repository), documentedCodes,
		"list A has the codes in internal/, and list B those in docs/operate/runbooks.md")
}

// listHealthCheckCodes reads the source, because several packages define checks, and no registry lists them all.
func listHealthCheckCodes(t *testing.T, repository fs.FS) []string {
	codes := map[string]bool{}
	require.NoError(t, fs.WalkDir(repository, "internal", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, name)
		for _, match := range checkCodePattern.FindAllSubmatch(source, -1) {
			codes[string(match[1])] = true
		}
		return err
	}))
	require.NotEmpty(t, codes)
	return slices.Sorted(maps.Keys(codes))
}
