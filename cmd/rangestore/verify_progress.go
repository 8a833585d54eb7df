package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/rangestore/rangestore/internal/admin/verify"
)

const progressBarWidth = 20

// verificationDisplay shows the progress of `verify` on standard error.
type verificationDisplay struct {
	isMetadataOnly bool
	ending         string
	interval       time.Duration
	// initialAmount is that of the first update, which a checkpoint has raised.
	initialAmount        *uint64
	startedAt, printedAt time.Time
	// lineLength is that of the longest line, which later ones overwrite.
	lineLength int
}

func newVerificationDisplay(isMetadataOnly bool) *verificationDisplay {
	d := &verificationDisplay{isMetadataOnly: isMetadataOnly, ending: "\n", interval: 10 * time.Second, startedAt: time.Now(), printedAt: time.Now()}
	if term.IsTerminal(int(os.Stderr.Fd())) {
		d.ending, d.interval = "\r", 100*time.Millisecond
	}
	return d
}

// getAmounts returns bytes, or versions if no bytes are read.
func (d *verificationDisplay) getAmounts(progress verify.Result) (done, total uint64) {
	if d.isMetadataOnly {
		return progress.VersionCount, progress.TotalCount
	}
	return uint64(progress.CheckedBytes), uint64(progress.TotalBytes)
}

func (d *verificationDisplay) updateProgress(progress verify.Result) {
	if done, _ := d.getAmounts(progress); d.initialAmount == nil {
		d.initialAmount, d.startedAt = new(done), time.Now()
	}
	if time.Since(d.printedAt) >= d.interval {
		d.printedAt = time.Now()
		d.printProgress(progress, d.ending)
	}
}

func (d *verificationDisplay) printProgress(progress verify.Result, ending string) {
	line := d.formatProgress(progress, time.Since(d.startedAt))
	d.lineLength = max(d.lineLength, len(line))
	fmt.Fprintf(os.Stderr, "%-*s%s", d.lineLength, line, ending)
}

func (d *verificationDisplay) formatProgress(progress verify.Result, elapsed time.Duration) string {
	done, total := d.getAmounts(progress)
	formatAmount, details := humanize.IBytes, fmt.Sprintf(", %d versions, %d damaged", progress.VersionCount, progress.FailureCount)
	if d.isMetadataOnly {
		formatAmount, details = func(count uint64) string { return humanize.Comma(int64(count)) }, " versions"
	}
	rate := 0.0
	if d.initialAmount != nil && done > *d.initialAmount && elapsed >= time.Second {
		rate = float64(done-*d.initialAmount) / elapsed.Seconds()
		details += ", " + formatAmount(uint64(rate)) + "/s"
	}
	if !progress.IsTotalKnown {
		return fmt.Sprintf("[%-*s] %s%s", progressBarWidth, "counting", formatAmount(done), details)
	}
	fraction := 1.0
	if done < total {
		if fraction = float64(done) / float64(total); rate > 0 {
			const maxRemainingSeconds = 1e9
			details += fmt.Sprint(", ", time.Duration(min(float64(total-done)/rate, maxRemainingSeconds))*time.Second, " left")
		}
	}
	return fmt.Sprintf("[%-*s] %3.0f%%  %s of %s%s", progressBarWidth, strings.Repeat("#", int(fraction*progressBarWidth)), 100*fraction,
		formatAmount(done), formatAmount(total), details)
}
