package bench

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"
)

const (
	progressBarWidth   = 16
	logIntervalSeconds = 5
)

// display redraws one line on a terminal, and elsewhere appends a line every few seconds.
type display struct {
	writer     io.Writer
	isTerminal bool
}

func newDisplay(writer io.Writer) *display {
	file, isFile := writer.(*os.File)
	return &display{writer: writer, isTerminal: isFile && term.IsTerminal(int(file.Fd()))}
}

func (d *display) showMessage(format string, arguments ...any) {
	fmt.Fprintf(d.writer, format+"\n", arguments...)
}

// showProgress is called after each second, with one element of partRates for each.
func (d *display) showProgress(duration time.Duration, partRates []int64, s *statistics) {
	elapsed, total := len(partRates), int(duration/time.Second)
	status := fmt.Sprintf("%d/%ds  %s parts/s  %s images  %d errors  %d wrong", elapsed, total, humanize.Comma(partRates[elapsed-1]),
		humanize.Comma(s.committedImageCount.Load()), s.requestErrors.totalCount.Load(), s.wrongAnswers.totalCount.Load())
	if d.isTerminal {
		filled := progressBarWidth * elapsed / total
		fmt.Fprintf(d.writer, "\r%s%s %s\x1b[K", strings.Repeat("█", filled), strings.Repeat("░", progressBarWidth-filled), status)
	} else if elapsed%logIntervalSeconds == 0 || elapsed == total {
		d.showMessage("  %s", status)
	}
}

func (d *display) endProgress() {
	if d.isTerminal {
		fmt.Fprintln(d.writer)
	}
}
