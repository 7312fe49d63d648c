package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborlane.example/spliced/internal/app/api"
)

func writeJSON(w io.Writer, message proto.Message) error {
	text, err := formatJSON(message, "")
	if err == nil {
		_, err = io.WriteString(w, text+"\n")
	}
	return err
}

// formatJSON reindents, because protojson varies its spacing on purpose, and escapes what JSON
// allows raw but a terminal would obey. Each line after the first begins with the margin.
func formatJSON(message proto.Message, margin string) (string, error) {
	compact, err := api.JSON.Marshal(message)
	if err != nil {
		return "", err
	}
	var indented, safe bytes.Buffer
	if err := json.Indent(&indented, compact, margin, "  "); err != nil {
		return "", err
	}
	for _, r := range indented.String() {
		if r == '\n' || unicode.IsGraphic(r) {
			safe.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&safe, `\u%04x`, unit)
		}
	}
	return safe.String(), nil
}

// printable escapes what a terminal would obey, or what would break a table, in a peer's text.
func printable(s string) string {
	var out strings.Builder
	for _, r := range s {
		if unicode.IsGraphic(r) {
			out.WriteRune(r)
		} else {
			out.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return out.String()
}

// page is output for people, in aligned columns.
type page struct {
	out     io.Writer
	columns *tabwriter.Writer
	aligned strings.Builder
	begun   bool
}

func newPage(out io.Writer) *page {
	p := &page{out: out}
	p.columns = tabwriter.NewWriter(&p.aligned, 0, 0, 2, ' ', 0)
	return p
}

var trailingSpace = regexp.MustCompile(`(?m) +$`)

func (p *page) flush() error {
	if err := p.columns.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(p.out, trailingSpace.ReplaceAllString(p.aligned.String(), ""))
	return err
}

func (p *page) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, c := range cells {
		texts[i] = printable(cell(c))
	}
	fmt.Fprintln(p.columns, strings.Join(texts, "\t"))
	p.begun = true
}

// field is a row of a name and a value, left out if the value is empty.
func (p *page) field(name string, value any) {
	if cell(value) != "" {
		p.row(name, value)
	}
}

// gap ends one table, so that the next is aligned by itself.
func (p *page) gap() {
	if p.begun {
		p.row()
	}
}

// table prints a row for each item under a heading, or else the given sentence, if there is one.
func table[T any](p *page, items []T, none string, heading []any, row func(T) []any) {
	if len(items) == 0 {
		if none != "" {
			p.gap()
			p.row(none)
		}
		return
	}
	p.gap()
	p.row(heading...)
	for _, item := range items {
		p.row(row(item)...)
	}
}

func cell(value any) string {
	switch v := value.(type) {
	case bool:
		if v {
			return "yes"
		}
		return "no"
	case protoreflect.Enum:
		return api.StatusName(v)
	case *timestamppb.Timestamp:
		if v == nil {
			return ""
		}
		return v.AsTime().UTC().Format(time.RFC3339)
	case []string:
		return strings.Join(v, " ")
	}
	return fmt.Sprint(value)
}

// sat and msat print as they are typed, so that they can be pasted into a command.
func sat(amount int64) string { return strconv.FormatInt(amount, 10) + "sat" }

func msat(amount int64) string {
	if amount%1000 == 0 {
		return sat(amount / 1000)
	}
	return fmt.Sprintf("%dmsat", amount)
}

func change(amount int64) string {
	if amount > 0 {
		return "+" + sat(amount)
	}
	return sat(amount)
}

func feeRate(rate float64) string { return fmt.Sprintf("%g sat/vB", rate) }

// short abbreviates a node id in a wide table.
func short(id string) string { return id[:min(len(id), 12)] + "..." }
