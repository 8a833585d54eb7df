package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// Result is the outcome of a run. It marshals to JSON.
type Result struct {
	AgentCount      int     `json:"agent_count"`
	PartSize        uint64  `json:"part_size"`
	DurationSeconds float64 `json:"duration_seconds"`
	// PartsPerSecond counts the parts acknowledged within the window whose image then committed.
	PartsPerSecond float64 `json:"parts_per_second"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	// PartsBySecond holds all parts acknowledged in each second of the window.
	PartsBySecond       []int64 `json:"parts_by_second"`
	CommittedImageCount int64   `json:"committed_image_count"`
	AbortedImageCount   int64   `json:"aborted_image_count"`
	ManifestUpdateCount int64   `json:"manifest_update_count"`
	RefusedDeleteCount  int64   `json:"refused_delete_count"`

	UploadPart Latency `json:"upload_part"`
	// Listing is per page of up to 1,000 entries.
	Listing Latency `json:"listing"`
	Restore Latency `json:"restore"`
	// CatalogLag is the time from an image's commit until the manifest counts it.
	CatalogLag Latency `json:"catalog_lag"`

	// Download is per whole object.
	Download Latency `json:"download"`

	Uploads      Transfers     `json:"uploads"`
	Downloads    Transfers     `json:"downloads"`
	SecondTenant *TenantResult `json:"second_tenant,omitempty"`
	// Operations is the result of a load other than LoadBackup.
	Operations []Operation `json:"operations,omitempty"`

	// SlowDownCount is the number of RequestErrors with the code SlowDown.
	SlowDownCount int64 `json:"slow_down_count"`
	// RequestErrors counts failed attempts by operation and error code.
	RequestErrors []EventCount `json:"request_errors"`
	WrongAnswers  []EventCount `json:"wrong_answers"`
}

// Operation summarizes the successful operations of one measurement. Its rates cover the time until the last one ended.
type Operation struct {
	Name           string  `json:"name"`
	PerSecond      float64 `json:"per_second"`
	BytesPerSecond float64 `json:"bytes_per_second,omitempty"`
	Latency
}

// Transfers summarizes the parts or the downloads of all agents.
type Transfers struct {
	AgentCount int `json:"agent_count"`
	// OfferedBytesPerSecond is the sum of the link rates, or 0 if they are unlimited.
	OfferedBytesPerSecond float64 `json:"offered_bytes_per_second"`
	// AchievedBytesPerSecond sums each agent's completed bytes over the time from its first transfer to the end of its last.
	AchievedBytesPerSecond float64 `json:"achieved_bytes_per_second"`
	CompletedCount         int64   `json:"completed_count"`
	// FailedCount counts the transfers that were refused or that used up their attempts.
	FailedCount int64 `json:"failed_count"`
}

// TenantResult holds the second tenant's figures, which no other field of Result includes, except WrongAnswers.
// Its latencies include failed operations.
type TenantResult struct {
	Listing   Latency `json:"listing"`
	RangedGet Latency `json:"ranged_get"`
	SmallPut  Latency `json:"small_put"`
	// IfMatch is a GET followed by a conditional PUT.
	IfMatch       Latency      `json:"if_match"`
	SlowDownCount int64        `json:"slow_down_count"`
	RequestErrors []EventCount `json:"request_errors"`
}

// Latency summarizes successful operations, their retries included, in milliseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

// EventCount is the number of errors or wrong answers of one kind.
type EventCount struct {
	Kind    string `json:"kind"`
	Count   int64  `json:"count"`
	Example string `json:"example"`
}

// Check returns an error if an answer was wrong, an operation never succeeded, or agents committed no image or completed no download.
func (r *Result) Check() error {
	if len(r.WrongAnswers) > 0 {
		return fmt.Errorf("%d wrong answers, such as: %s", sumCounts(r.WrongAnswers), r.WrongAnswers[0].Example)
	}
	for _, operation := range r.Operations {
		if operation.Count == 0 {
			return fmt.Errorf("operation %q never succeeded", operation.Name)
		}
	}
	if len(r.Operations) == 0 && r.AgentCount > 0 && r.CommittedImageCount == 0 {
		return errors.New("no image was committed")
	}
	if r.Downloads.AgentCount > 0 && r.Downloads.CompletedCount == 0 {
		return errors.New("no download was completed")
	}
	return nil
}

func sumCounts(events []EventCount) (total int64) {
	for _, event := range events {
		total += event.Count
	}
	return total
}

// WriteText prints the result for a person.
func (r *Result) WriteText(writer io.Writer) error {
	var text report
	if len(r.Operations) > 0 {
		text.addOperations(r.Operations)
	} else {
		text.addAgents(r)
	}
	text.WriteByte('\n')
	text.addRow("SlowDown", "%s", humanize.Comma(r.SlowDownCount))
	text.addEvents("Request errors", r.RequestErrors)
	if tenant := r.SecondTenant; tenant != nil {
		text.WriteString("\nSecond tenant\n")
		text.addLatencyHeader()
		text.addLatency("Listing page", tenant.Listing)
		text.addLatency("Ranged GET", tenant.RangedGet)
		text.addLatency("Small PUT", tenant.SmallPut)
		text.addLatency("If-Match update", tenant.IfMatch)
		text.addRow("SlowDown", "%s", humanize.Comma(tenant.SlowDownCount))
		text.addEvents("Request errors", tenant.RequestErrors)
		text.WriteByte('\n')
	}
	text.addEvents("Wrong answers", r.WrongAnswers)
	_, err := io.WriteString(writer, text.String())
	return err
}

// report is the text form of a Result.
type report struct{ strings.Builder }

func (t *report) addRow(label, format string, arguments ...any) {
	fmt.Fprintf(t, "  %-16s%s\n", label, fmt.Sprintf(format, arguments...))
}

func (t *report) addOperations(operations []Operation) {
	t.WriteByte('\n')
	for _, operation := range operations {
		rate := humanize.CommafWithDigits(operation.PerSecond, 1) + "/s"
		if operation.BytesPerSecond > 0 {
			rate += fmt.Sprintf(" (%s MiB/s)", humanize.CommafWithDigits(operation.BytesPerSecond/(1<<20), 1))
		}
		t.addRow(operation.Name, "%s", rate)
	}
	t.WriteByte('\n')
	t.addLatencyHeader()
	for _, operation := range operations {
		t.addLatency(operation.Name, operation.Latency)
	}
}

func (t *report) addAgents(r *Result) {
	fmt.Fprintf(t, "\nNightly backup: %s agents, parts of %s, %g s\n\n",
		humanize.Comma(int64(r.AgentCount)), humanize.IBytes(r.PartSize), r.DurationSeconds)
	if r.Uploads.OfferedBytesPerSecond > 0 {
		t.addTransfers("Uploads", r.Uploads)
	}
	if r.Downloads.AgentCount > 0 {
		t.addTransfers("Downloads", r.Downloads)
	}
	if r.AgentCount > 0 {
		t.addBackup(r)
	}
	if r.Downloads.AgentCount > 0 {
		if r.AgentCount == 0 {
			t.addLatencyHeader()
		}
		t.addLatency("Download", r.Download)
	}
}

func (t *report) addBackup(r *Result) {
	t.addRow("Throughput", "%s parts/s (%s/s) in committed, locked images",
		humanize.Comma(int64(r.PartsPerSecond)), humanize.IBytes(uint64(r.BytesPerSecond)))
	if len(r.PartsBySecond) > 0 {
		t.addRow("Over time", "%s  %s to %s parts/s", drawSparkline(r.PartsBySecond),
			humanize.Comma(slices.Min(r.PartsBySecond)), humanize.Comma(slices.Max(r.PartsBySecond)))
	}
	t.addRow("Images", "%s committed, %s aborted", humanize.Comma(r.CommittedImageCount), humanize.Comma(r.AbortedImageCount))
	t.addRow("Manifests", "%s conditional updates", humanize.Comma(r.ManifestUpdateCount))
	t.addRow("Locks", "%s deletions refused\n", humanize.Comma(r.RefusedDeleteCount))
	t.addLatencyHeader()
	t.addLatency("Part upload", r.UploadPart)
	t.addLatency("Listing page", r.Listing)
	t.addLatency("Ranged restore", r.Restore)
	t.addLatency("Catalog lag", r.CatalogLag)
}

func (t *report) addTransfers(label string, transfers Transfers) {
	rate := humanize.IBytes(uint64(transfers.AchievedBytesPerSecond)) + "/s"
	if offered := transfers.OfferedBytesPerSecond; offered > 0 {
		rate += fmt.Sprintf(", %.1f%% of the offered %s/s", 100*transfers.AchievedBytesPerSecond/offered, humanize.IBytes(uint64(offered)))
	}
	t.addRow(label, "%s; %s completed, %s failed", rate, humanize.Comma(transfers.CompletedCount), humanize.Comma(transfers.FailedCount))
}

func (t *report) addLatencyHeader() {
	t.addRow("", "%10s %10s %10s %10s", "count", "p50 ms", "p99 ms", "max ms")
}

func (t *report) addLatency(label string, latency Latency) {
	t.addRow(label, "%10s %10.1f %10.1f %10.1f", humanize.Comma(latency.Count), latency.P50, latency.P99, latency.Max)
}

func (t *report) addEvents(label string, events []EventCount) {
	t.addRow(label, "%s", humanize.Comma(sumCounts(events)))
	for _, event := range events {
		fmt.Fprintf(t, "    %s: %s, such as %q\n", event.Kind, humanize.Comma(event.Count), event.Example)
	}
}

// drawSparkline shows the lowest value of each interval, so that a stall stays visible in a long run.
func drawSparkline(values []int64) string {
	const maxWidth = 40
	levels, highest := []rune("▁▂▃▄▅▆▇█"), max(slices.Max(values), 1)
	var line []rune
	for interval := range slices.Chunk(values, (len(values)+maxWidth-1)/maxWidth) {
		line = append(line, levels[(slices.Min(interval)*int64(len(levels)-1)+highest/2)/highest])
	}
	return string(line)
}
