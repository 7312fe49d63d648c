package workload

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"time"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileBytes is the largest file that Parse accepts.
const MaxFileBytes = 256 << 10

// The bounds are far beyond any real run, and keep all later arithmetic from overflowing.
var (
	anyTime   = bounds{0, 1e6}
	someTime  = bounds{0.001, 1e6}
	anyMillis = bounds{0, 1e9}
	fraction  = bounds{0, 1}
	anyCount  = bounds{0, maxChannels}
	someCount = bounds{1, maxChannels}
	anyAmount = bounds{1, 1e11}
	exponent  = bounds{0, 100}
)

// Parse reads a workload file. Its error names every key that is missing, unknown or out of range.
func Parse(file []byte) (*Workload, error) {
	if len(file) > MaxFileBytes {
		return nil, fmt.Errorf("the file is larger than %d bytes", MaxFileBytes)
	}
	file, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), file)
	if err != nil {
		return nil, err
	}
	var errs []error
	t := &table{errs: &errs}
	if err := toml.Unmarshal(file, &t.values); err != nil {
		if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, column := syntax.Position()
			// The line is shown in ASCII, since the cause may be a no-break space or a bare carriage return.
			lines := bytes.Split(file, []byte("\n"))
			text, cause := lines[min(line, len(lines))-1], err.Error()
			if r, _ := utf8.DecodeRune(text[min(column-1, len(text)):]); r >= utf8.RuneSelf && r != utf8.RuneError { // The library names its first byte.
				cause = fmt.Sprintf("%U may have come with pasted text; retype it", r)
			}
			return nil, fmt.Errorf("line %d, column %d, in %+.60q: %q", line, column, text, cause)
		}
		return nil, fmt.Errorf("the file is not TOML: %q", err.Error())
	}
	t.require("seed", "duration_s", "phones", "merchants")
	w := &Workload{
		Seed:         read(t, "seed", 0, "a whole number", as[int64]),
		Duration:     t.seconds("duration_s", 0, someTime),
		Warmup:       t.seconds("warmup_s", 10, anyTime),
		ChannelCap:   t.number("channel_cap", 50, bounds{0.001, 1e9}),
		Phones:       within(t, "phones", parsePhones),
		Merchants:    within(t, "merchants", parseNamed),
		RoutingPeers: within(t, "routing_peers", parseRoutingPeers),
		Flows:        each(t, "flow", parseFlow),
		Splices:      each(t, "splice", parseSplice),
		Intakes:      each(t, "newcomers", parseIntake),
		Hub:          within(t, "hub", parseHub),
		Chain:        within(t, "chain", parseChain),
		Faults:       each(t, "fault", parseFault),
		Limits:       within(t, "limits", parseLimits),
	}
	t.finish()
	if len(errs) == 0 {
		w.crossCheck(t)
	}
	if len(errs) > 0 {
		return nil, errors.Join(errs...)
	}
	return w, nil
}

func parsePopulation(t *table) Population {
	t.require("count", "capacity_sat")
	return Population{
		Count:       t.integer("count", 0, someCount),
		Channels:    t.integer("channels", 1, bounds{1, 1000}),
		CapacitySat: int64(t.integer("capacity_sat", 0, anyAmount)),
		RTTMillis:   t.spread("rtt_ms", 0, bounds{0, 60_000}),
	}
}

// parseNamed reads a population that the hub may name.
func parseNamed(t *table) Population {
	p := parsePopulation(t)
	p.RiskSat = int64(t.integer("risk_sat", 0, bounds{200_000, 1e12}))
	return p
}

func parsePhones(t *table) Population {
	p := parsePopulation(t)
	means := read(t, "session_s", []float64{0, 0}, "[on, off], each "+someTime.String(), func(v any) ([]float64, bool) {
		n, ok := someTime.all(v)
		return n, ok && len(n) == 2
	})
	p.On, p.Off = seconds(means[0]), seconds(means[1])
	p.WakeSeconds = t.spread("wake_s", 2, anyTime)
	p.SuspendShare = t.number("suspend_share", 0, fraction)
	return p
}

func parseFlow(t *table) Flow {
	t.require("from", "to", "rate", "amount_sat")
	return Flow{
		From:        choice(t, "from", "", Phones, Merchants, Everyone, Outside),
		To:          choice(t, "to", "", Phones, Merchants, Everyone, Outside),
		Rate:        t.curve("rate", 0, bounds{0, 1e9}),
		Even:        read(t, "even", false, "true or false", as[bool]),
		FromZipf:    t.number("from_zipf", 0, exponent),
		ToZipf:      t.number("to_zipf", 0, exponent),
		AmountSat:   t.spread("amount_sat", 0, bounds{0.001, anyAmount.most}),
		HoldSeconds: t.spread("hold_s", 0, anyTime),
		RejectShare: t.number("reject_share", 0, fraction),
	}
}

func parseSplice(t *table) Splice {
	t.require("at_s")
	s := Splice{
		At:          t.seconds("at_s", 0, anyTime),
		Requests:    t.integer("requests", PerSettlement, someCount),
		Pick:        choice(t, "pick", PickRandom, PickRandom, PickBusiest, PickAgain),
		InShare:     t.number("in_share", 0.5, fraction),
		AmountSat:   t.spread("amount_sat", 200_000, anyAmount),
		Bumps:       read(t, "bumps_s", nil, "a list of rising times "+anyTime.String(), risingTimes),
		Mine:        t.seconds("mine_s", 0, anyTime),
		Winner:      choice(t, "winner", WinnerNewest, WinnerNewest, WinnerOldest, WinnerRandom),
		AsleepShare: t.number("asleep_share", 0, fraction),
		Bad:         each(t, "bad", parseBad),
	}
	if s.AmountSat.Max < minSpliceSat {
		t.fail("amount_sat", "must be at least %d", minSpliceSat)
	}
	if n := len(s.Bumps); n > 0 && s.Mine <= s.Bumps[n-1] {
		t.fail("mine_s", "must be later than the last bump")
	}
	bad := 0
	for i, b := range s.Bad {
		if b.Round > len(s.Bumps) && b.Step != StepLocked {
			t.fail(fmt.Sprintf("bad[%d].round", i+1), "is %d, but the wave has %d bumps", b.Round, len(s.Bumps))
		}
		bad += b.Count
		if bad > s.Requests {
			t.fail(fmt.Sprintf("bad[%d].count", i+1), "makes more bad members than the wave has requests")
		}
	}
	return s
}

func risingTimes(v any) ([]time.Duration, bool) {
	numbers, ok := anyTime.all(v)
	var times []time.Duration
	for i, n := range numbers {
		times = append(times, seconds(n))
		ok = ok && (i == 0 || times[i] > times[i-1])
	}
	return times, ok
}

func parseBad(t *table) Bad {
	t.require("act", "step")
	b := Bad{
		Count: t.integer("count", 1, someCount),
		Act:   choice(t, "act", "", Stall, Vanish, DoubleSpend),
		Step:  choice(t, "step", "", steps...),
		Round: t.integer("round", 0, anyCount),
		For:   t.seconds("for_s", 20, anyTime),
	}
	if b.Act == DoubleSpend && b.Step == StepLocked {
		t.fail("step", "cannot be %q for a double spend", StepLocked)
	}
	return b
}

func parseChain(t *table) Chain {
	return Chain{
		BlockEvery: t.seconds("block_s", 3, bounds{0.01, anyTime.most}),
		FeeRate:    t.curve("feerate", 5, bounds{0, 1e5}),
		ReorgDepth: t.integer("reorg_depth", 0, bounds{0, 2}),
	}
}

func parseFault(t *table) Fault {
	t.require("at_s", "kind")
	f := Fault{
		At:      t.seconds("at_s", 0, anyTime),
		Step:    choice(t, "step", "", steps...),
		Kind:    choice(t, "kind", "", Kill, Pause, Partition, SlowDisk, Wipe, Rollback, Drop, SlowCPU, SlowLink, HungDisk, ChainUnsynced, Upgrade, Downgrade, Finalize, Grow, Shrink, Split),
		Target:  choice(t, "target", TargetOne, TargetOne, TargetSettler, TargetAll),
		Write:   t.millis("write_ms", 40),
		Delay:   t.millis("delay_ms", 60),
		Zone:    read(t, "zone", false, "true or false", as[bool]),
		Backlog: t.integer("backlog", 0, anyCount),
		Share:   t.number("share", 0.1, fraction),
	}
	if f.Kind == Grow {
		f.Machines = t.integer("machines", 6, anyCount)
	}
	f.For = read(t, "for_s", 10*time.Second, "inf or a number "+anyTime.String(), func(v any) (time.Duration, bool) {
		if v == math.Inf(1) {
			return Forever, true
		}
		s, ok := anyTime.holds(v)
		return seconds(s), ok
	})
	if f.For == Forever && (f.Kind != Kill || f.Target == TargetAll) {
		t.fail("for_s", "can be inf only for a kill of one machine")
	}
	if f.Zone && (f.Target == TargetAll || f.Kind != Kill && f.Kind != Wipe && f.Kind != Pause) {
		t.fail("zone", "is only for a %q, %q or %q of one machine", Kill, Wipe, Pause)
	}
	if f.Target == TargetAll && f.Kind != Kill && f.Kind != SlowDisk && f.Kind != Drop {
		t.fail("target", "can be %q only for %q and %q", TargetAll, Kill, SlowDisk)
	}
	return f
}

// optionalLimit reads milliseconds, and returns Forever if the key is absent.
func optionalLimit(t *table, key string) time.Duration {
	return read(t, key, Forever, "a number "+anyMillis.String(), func(v any) (time.Duration, bool) {
		ms, ok := anyMillis.holds(v)
		return seconds(ms / 1000), ok
	})
}

func parseLimits(t *table) Limits {
	return Limits{
		P99:          t.millis("p99_ms", 1000),
		OutsideP99:   t.millis("outside_p99_ms", 2000),
		SlowP99:      t.millis("slow_p99_ms", 6000),
		HitP99:       optionalLimit(t, "hit_p99_ms"),
		ZoneResume:   optionalLimit(t, "zone_resume_ms"),
		Pause:        t.millis("pause_ms", 2000),
		Converge:     t.seconds("converge_s", 60, anyTime),
		SettledShare: t.number("settled_share", 0.999, fraction),
		LockedShare:  t.number("locked_share", 1, fraction),
		ExtraTxs:     t.integer("extra_txs", 0, anyCount),
		SurgeGoodput: t.number("surge_goodput", 0, bounds{0, 1e9}),
		SurgeP99:     t.millis("surge_p99_ms", 0),
	}
}

// crossCheck applies the rules that span tables.
func (w *Workload) crossCheck(t *table) {
	if w.Warmup >= w.Duration {
		t.fail("warmup_s", "is %g, which leaves nothing of duration_s to measure", w.Warmup.Seconds())
	}
	if (w.Limits.SurgeGoodput > 0 || w.Limits.SurgeP99 > 0) && w.Surge().Length() == 0 {
		t.fail("limits", "judge a surge, but the flows never offer over twice their rate at time 0")
	}
	if len(w.Flows) == 0 {
		t.fail("flow", "is required")
	}
	for i, f := range w.Flows {
		if need := w.evenNeeds(f); f.Even && need != "" {
			t.fail(fmt.Sprintf("flow[%d].even", i+1), "needs %s", need)
		}
	}
	w.checkOutside(t)
	w.checkGrowth(t)
	inOrder := func(table string, i int, at time.Duration, last *time.Duration) {
		key := fmt.Sprintf("%s[%d].at_s", table, i+1)
		if at < *last {
			t.fail(key, "is earlier than the one before")
		} else if at >= w.Duration {
			t.fail(key, "must be before duration_s")
		}
		*last = at
	}
	var lastWave, lastIntake, lastFault time.Duration
	for i, in := range w.Intakes {
		inOrder("newcomers", i, in.At, &lastIntake)
		if in.At+in.Over > w.Duration {
			t.fail(fmt.Sprintf("newcomers[%d].over_s", i+1), "must end by duration_s")
		}
	}
	for i, s := range w.Splices {
		inOrder("splice", i, s.At, &lastWave)
	}
	for i, f := range w.Faults {
		inOrder("fault", i, f.At, &lastFault)
		if f.Zone && w.Hub.Zones == 0 {
			t.fail(fmt.Sprintf("fault[%d].zone", i+1), "needs hub.zones")
		}
	}
	if len(w.Splices) > 0 && w.Splices[0].Pick == PickAgain {
		t.fail("splice[1].pick", "cannot be %q in the first wave", PickAgain)
	}
}

// evenNeeds returns what the file lacks for f to be even, or "".
func (w *Workload) evenNeeds(f Flow) string {
	phones, merchants := f.From != Merchants, f.From != Phones
	switch {
	case len(w.Flows) > 1:
		return "a single flow"
	case f.From != f.To:
		return "from equal to to"
	case phones && w.Phones.Channels > 1 || merchants && w.Merchants.Channels > 1:
		return "one channel per peer"
	case phones && w.Phones.On > 0:
		return "no sessions"
	case phones && w.hasSleepers():
		return "no members asleep"
	}
	return ""
}
