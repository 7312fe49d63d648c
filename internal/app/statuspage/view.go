package statuspage

import (
	"context"
	"fmt"
	"html/template"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/meter"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	listedSettlements = 8
	// rateWindow is how many seconds the headline rate averages.
	rateWindow  = 5
	chartHeight = 100
)

// view is what body.html shows. The machines are always there; Problem says why the rest may not be.
type view struct {
	Info        node.Info
	Cluster     node.Cluster
	Problem     string
	Traffic     *meter.Reading
	Settlements *op.Settlements
	Chosen      *op.Settlement
}

func look(ctx context.Context, n *node.Node, chosen uint64) *view {
	v := &view{Info: n.Info(), Cluster: n.Cluster()}
	if err := v.ask(ctx, n, chosen); err != nil {
		v.Problem = "Part of the node does not answer: " + err.Error()
	}
	return v
}

func (v *view) ask(ctx context.Context, n *node.Node, chosen uint64) (err error) {
	v.Settlements, err = n.ListSettlements(ctx, &op.ListSettlements{Newest: listedSettlements})
	if err != nil {
		return err
	}
	slices.Reverse(v.Settlements.Settlements)
	found := v.Settlements
	if chosen != 0 {
		if found, err = n.ListSettlements(ctx, &op.ListSettlements{ID: chosen}); err != nil {
			return err
		}
	}
	if len(found.Settlements) > 0 {
		v.Chosen = &found.Settlements[0]
		chosen = v.Chosen.ID
	} else if chosen != 0 {
		v.Problem = fmt.Sprintf("There is no settlement %d.", chosen)
	}
	v.Traffic, err = n.Traffic(ctx, &meter.Read{Settlement: chosen})
	return err
}

// Rate is the payments a second, of late.
func (v *view) Rate() float64 {
	var sum uint64
	for _, n := range v.Traffic.PerSecond[meter.History-rateWindow:] {
		sum += n
	}
	return float64(sum) / rateWindow
}

// Latency words a quantile, which a histogram knows only to its bucket.
func (v *view) Latency(q float64) string {
	bound, ok := v.Traffic.Latency.Quantile(q)
	switch {
	case v.Traffic.Latency.Count() == 0:
		return "–"
	case !ok:
		return "> " + millis(meter.Bounds[len(meter.Bounds)-1])
	}
	return "≤ " + millis(bound)
}

// Peak is the busiest second of the chart.
func (v *view) Peak() uint64 { return slices.Max(v.Traffic.PerSecond[:]) }

// Bars is the chart of the last minute.
func (v *view) Bars() string { return bars(v.Traffic.PerSecond[:]) }

// bars is a chart's outline, as an SVG path.
func bars(values []uint64) string {
	var path strings.Builder
	peak := slices.Max(values)
	for x, n := range values {
		fmt.Fprintf(&path, "M%d %dv-%.1fh.8V%[2]dz", x, chartHeight, chartHeight*float64(n)/float64(max(peak, 1)))
	}
	return path.String()
}

// step is one of a settlement's steps. State is "done", "now" or empty.
type step struct{ Name, State string }

// Steps shows how far the chosen settlement has come.
func (v *view) Steps() (steps []step) {
	order := []op.SettlementStatus{
		op.SettlementRollCall, op.SettlementDrafting, op.SettlementCommitting, op.SettlementSigning, op.SettlementBroadcast, op.SettlementLocked,
	}
	at := slices.Index(order, v.Chosen.Status)
	if at < 0 {
		order, at = []op.SettlementStatus{v.Chosen.Status}, 0
	}
	for i, status := range order {
		s := step{Name: words(status)}
		if i < at {
			s.State = "done"
		} else if i == at {
			s.State = "now"
		}
		steps = append(steps, s)
	}
	return steps
}

var numbers = message.NewPrinter(language.English)

func millis(d time.Duration) string { return numbers.Sprintf("%d ms", d.Milliseconds()) }

func words(status op.SettlementStatus) string { return strings.ReplaceAll(string(status), "_", " ") }

// sat is exact, with no zeros after the point.
func sat(amount ln.Msat) string {
	if amount < 0 {
		return "-" + sat(-amount)
	}
	return numbers.Sprint(int64(amount/1000)) + strings.TrimRight(fmt.Sprintf(".%03d", int64(amount%1000)), ".0")
}

func date(t time.Time) string {
	if t.IsZero() {
		return "–"
	}
	return t.UTC().Format(time.DateTime + " UTC")
}

var formats = template.FuncMap{
	"number": func(n any) string { return numbers.Sprint(n) },
	"millis": millis,
	"sat":    sat,
	"date":   date,
	"known":  func(id ln.NodeID) bool { return id != ln.NodeID{} },
	"words":  words,
	"clock":  func(t time.Time) string { return t.UTC().Format("2 Jan 15:04:05 UTC") },
	"short":  func(id fmt.Stringer) string { return id.String()[:16] + "…" },
}
