package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
	"unicode"
)

// printJSON writes value as indented JSON and a newline.
func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// table prints aligned columns. Nothing is written before flush.
type table struct{ writer *tabwriter.Writer }

// newTable returns a table whose first row is headers, if there are any.
func newTable(output io.Writer, headers ...string) *table {
	result := &table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	if len(headers) > 0 {
		fmt.Fprintln(result.writer, strings.Join(headers, "\t"))
	}
	return result
}

// addRow adds cells in their default format. An empty cell is printed as "-".
// Control characters become spaces, so that stored text cannot drive the terminal.
func (t *table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = strings.Map(func(character rune) rune {
			if unicode.IsControl(character) {
				return ' '
			}
			return character
		}, fmt.Sprint(cell))
		if texts[index] == "" {
			texts[index] = "-"
		}
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

func (t *table) flush() error { return t.writer.Flush() }

// formatCount returns count with thousands separators, such as "1,234,567".
func formatCount[Integer int | int64 | uint64](count Integer) string {
	text := fmt.Sprint(count)
	for index := len(text) - 3; index > 0 && text[index-1] != '-'; index -= 3 {
		text = text[:index] + "," + text[index:]
	}
	return text
}

// formatBytes returns byteCount in binary units, such as "1.5 GiB".
func formatBytes(byteCount int64) string {
	if byteCount < 1024 {
		return fmt.Sprintf("%d B", byteCount)
	}
	value, unitIndex := float64(byteCount)/1024, 0
	for ; value >= 1024; unitIndex++ {
		value /= 1024
	}
	return fmt.Sprintf("%.1f %ciB", value, "KMGTPE"[unitIndex])
}

// formatRelativeTime returns instant as seen from now, such as "5m ago" or
// "in 3h", and "" for the zero time.
func formatRelativeTime(instant, now time.Time) string {
	if instant.IsZero() {
		return ""
	}
	distance := now.Sub(instant).Abs()
	var text string
	switch {
	case distance < time.Second:
		return "now"
	case distance < 2*time.Minute:
		text = fmt.Sprintf("%ds", distance/time.Second)
	case distance < 2*time.Hour:
		text = fmt.Sprintf("%dm", distance/time.Minute)
	case distance < 48*time.Hour:
		text = fmt.Sprintf("%dh", distance/time.Hour)
	default:
		text = fmt.Sprintf("%dd", distance/(24*time.Hour))
	}
	if instant.After(now) {
		return "in " + text
	}
	return text + " ago"
}

const (
	progressBarWidth       = 30
	progressRedrawInterval = 100 * time.Millisecond
)

// progressBar redraws one line of a terminal. On any other output it prints
// nothing. It is safe for concurrent use.
type progressBar struct {
	mutex    sync.Mutex
	terminal io.Writer // nil if the output is no terminal
	label    string
	lastDraw time.Time
}

func newProgressBar(output io.Writer, label string) *progressBar {
	bar := &progressBar{label: label}
	if file, ok := output.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			bar.terminal = file
		}
	}
	return bar
}

// update shows that doneCount of totalCount units are done. A totalCount of 0 is unknown.
func (b *progressBar) update(doneCount, totalCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.terminal == nil || (doneCount != totalCount && time.Since(b.lastDraw) < progressRedrawInterval) {
		return
	}
	b.lastDraw = time.Now()
	if totalCount <= 0 {
		fmt.Fprintf(b.terminal, "\r\x1b[K%s %s", b.label, formatCount(doneCount))
		return
	}
	fraction := min(max(float64(doneCount)/float64(totalCount), 0), 1)
	fmt.Fprintf(b.terminal, "\r\x1b[K%s [%-*s] %3.0f%% %s/%s", b.label, progressBarWidth,
		strings.Repeat("=", int(fraction*progressBarWidth)), 100*fraction, formatCount(doneCount), formatCount(totalCount))
}

// finish clears the line.
func (b *progressBar) finish() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.lastDraw.IsZero() {
		fmt.Fprint(b.terminal, "\r\x1b[K")
	}
}
