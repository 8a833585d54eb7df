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

	// RequestErrors counts failed attempts by operation and error code.
	RequestErrors []EventCount `json:"request_errors"`
	WrongAnswers  []EventCount `json:"wrong_answers"`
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

// Check returns an error if an answer was wrong or if no image was committed.
func (r *Result) Check() error {
	if len(r.WrongAnswers) > 0 {
		return fmt.Errorf("%d wrong answers, such as: %s", sumCounts(r.WrongAnswers), r.WrongAnswers[0].Example)
	}
	if r.CommittedImageCount == 0 {
		return errors.New("no image was committed")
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
	var text strings.Builder
	addRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "  %-16s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	fmt.Fprintf(&text, "\nNightly backup: %s agents, parts of %s, %g s\n\n", humanize.Comma(int64(r.AgentCount)), humanize.IBytes(r.PartSize), r.DurationSeconds)
	addRow("Throughput", "%s parts/s (%s/s) in committed, locked images", humanize.Comma(int64(r.PartsPerSecond)), humanize.IBytes(uint64(r.BytesPerSecond)))
	if len(r.PartsBySecond) > 0 {
		addRow("Over time", "%s  %s to %s parts/s", drawSparkline(r.PartsBySecond),
			humanize.Comma(slices.Min(r.PartsBySecond)), humanize.Comma(slices.Max(r.PartsBySecond)))
	}
	addRow("Images", "%s committed, %s aborted", humanize.Comma(r.CommittedImageCount), humanize.Comma(r.AbortedImageCount))
	addRow("Manifests", "%s conditional updates", humanize.Comma(r.ManifestUpdateCount))
	addRow("Locks", "%s deletions refused\n", humanize.Comma(r.RefusedDeleteCount))

	addRow("", "%10s %10s %10s %10s", "count", "p50 ms", "p99 ms", "max ms")
	addLatency := func(label string, latency Latency) {
		addRow(label, "%10s %10.1f %10.1f %10.1f", humanize.Comma(latency.Count), latency.P50, latency.P99, latency.Max)
	}
	addLatency("Part upload", r.UploadPart)
	addLatency("Listing page", r.Listing)
	addLatency("Ranged restore", r.Restore)
	addLatency("Catalog lag", r.CatalogLag)
	text.WriteByte('\n')

	addEvents := func(label string, events []EventCount) {
		addRow(label, "%s", humanize.Comma(sumCounts(events)))
		for _, event := range events {
			fmt.Fprintf(&text, "    %s: %s, such as %q\n", event.Kind, humanize.Comma(event.Count), event.Example)
		}
	}
	addEvents("Request errors", r.RequestErrors)
	addEvents("Wrong answers", r.WrongAnswers)
	_, err := io.WriteString(writer, text.String())
	return err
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
