package phases

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Period is a named part of a run, which need not be in one piece.
type Period struct {
	Name string
	Has  func(Instant) bool
}

// Table is where the time went in a Period.
type Table struct {
	Period string `json:"period"`
	// Followed counts the sampled payments that the table covers, and Lost those whose messages could not be followed.
	Followed int `json:"followed"`
	Lost     int `json:"lost"`
	// Typical is the tenth around the median, and Slowest the slowest 1%.
	Typical  Means     `json:"typical"`
	Slowest  Means     `json:"slowest"`
	Machines []Machine `json:"machines"`
}

// Means describes some payments, in milliseconds and in shares of their number.
type Means struct {
	Phases          map[Phase]float64 `json:"phases_ms"`
	All             float64           `json:"all_ms"`
	OnMachine       []float64         `json:"on_machine_ms"`
	Collection      float64           `json:"met_collection"`
	Checkpoint      float64           `json:"met_checkpoint"`
	PeersCollection float64           `json:"met_peers_collection"`
	PeersCheckpoint float64           `json:"met_peers_checkpoint"`
}

// Machine is what one of the hub's did.
type Machine struct {
	// Computing and Kernel are shares of its part of the hub's cores.
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"kernel"`
	// These are shares of the cores that it may run on, which others may too.
	Disk     float64 `json:"idle_for_disk"`
	Idle     float64 `json:"idle"`
	Withheld float64 `json:"withheld"`
	// Collecting and Checkpointing are shares of the time.
	Collecting    float64 `json:"collecting"`
	Checkpointing float64 `json:"checkpointing"`
	Collections   uint64  `json:"collections"`
}

// Tabulate takes the hub's traces by machine, and how many cores they have in all. It leaves out a Period without payments.
func Tabulate(hub, peers []Trace, hubCores int, periods []Period) (tables []Table) {
	var machines, crowd []*process
	var payments []payment
	awaited := map[mark]bool{}
	for i := range hub {
		machines = append(machines, &process{&hub[i], i})
	}
	for i := range peers {
		crowd, payments = append(crowd, &process{&peers[i], atPeers}), append(payments, peers[i].Payments...)
		for _, hash := range peers[i].Awaited {
			awaited[hash] = true
		}
	}
	hubSide, peersSide := newSide(machines), newSide(crowd)
	for _, period := range periods {
		t := Table{Period: period.Name}
		var paths []*path
		for _, pay := range payments {
			if !period.Has(pay.Due) || !awaited[pay.Hash] {
				continue
			}
			if p, ok := follow(pay, hubSide, peersSide); ok {
				paths = append(paths, p)
			} else {
				t.Lost++
			}
		}
		n := len(paths)
		if n == 0 {
			continue
		}
		slices.SortFunc(paths, func(a, b *path) int { return cmp.Compare(a.latency(), b.latency()) })
		t.Followed, t.Typical, t.Slowest = n, means(paths[n*45/100:n*55/100+1], len(hub)), means(paths[n*99/100:], len(hub))
		for _, m := range machines {
			t.Machines = append(t.Machines, m.during(period, float64(hubCores)/float64(len(hub))))
		}
		tables = append(tables, t)
	}
	return tables
}

func means(paths []*path, machines int) Means {
	m := Means{Phases: map[Phase]float64{}, OnMachine: make([]float64, machines)}
	each := 1 / float64(len(paths))
	ms := func(d time.Duration) float64 { return each * float64(d) / float64(time.Millisecond) }
	for _, p := range paths {
		m.All += ms(p.latency())
		for phase, d := range p.phases {
			m.Phases[phase] += ms(d)
		}
		for machine, d := range p.onMachine {
			m.OnMachine[machine] += ms(d)
		}
		m.Collection += only(p.collection, each)
		m.Checkpoint += only(p.checkpoint, each)
		m.PeersCollection += only(p.peersCollection, each)
		m.PeersCheckpoint += only(p.peersCheckpoint, each)
	}
	return m
}

func only(when bool, x float64) float64 {
	if when {
		return x
	}
	return 0
}

func (p *process) during(period Period, cores float64) (m Machine) {
	var seconds, coreSeconds float64
	for i := 1; i < len(p.Gauges); i++ {
		if was, g := p.Gauges[i-1], p.Gauges[i]; period.Has(g.At) {
			took := time.Duration(g.At - was.At).Seconds()
			seconds, coreSeconds = seconds+took, coreSeconds+g.Cores.All-was.Cores.All
			m.Computing += (g.Computing - was.Computing).Seconds()
			m.Kernel += (g.Kernel - was.Kernel).Seconds()
			m.Disk += g.Cores.Disk - was.Cores.Disk
			m.Idle += g.Cores.Idle - was.Cores.Idle
			m.Withheld += g.Cores.Withheld - was.Cores.Withheld
			m.Collecting += only(g.Collecting, took)
			m.Checkpointing += only(g.Checkpointing, took)
			m.Collections += g.Collections - was.Collections
		}
	}
	seconds, coreSeconds = cmp.Or(seconds, 1), cmp.Or(coreSeconds, 1)
	return Machine{
		m.Computing / seconds / cores, m.Kernel / seconds / cores, m.Disk / coreSeconds, m.Idle / coreSeconds, m.Withheld / coreSeconds,
		m.Collecting / seconds, m.Checkpointing / seconds, m.Collections,
	}
}

// Print writes two tables in Markdown: the payments' phases, and what the machines did.
func Print(w io.Writer, tables []Table) {
	var heads, machineHeads []string
	var payments []Means
	var machines []Machine
	for _, t := range tables {
		fmt.Fprintf(w, "phases       %s: %d payments followed and %d lost, of one in %d\n", t.Period, t.Followed, t.Lost, sampleOf)
		heads, payments = append(heads, t.Period+", typical", t.Period+", slowest 1%"), append(payments, t.Typical, t.Slowest)
		for i := range t.Machines {
			machineHeads = append(machineHeads, fmt.Sprint(t.Period, ", machine ", i))
		}
		machines = append(machines, t.Machines...)
	}
	if len(tables) == 0 {
		return
	}
	head(w, "ms", heads)
	for _, phase := range allPhases {
		row(w, string(phase), "%.0f", payments, func(m Means) float64 { return m.Phases[phase] })
	}
	row(w, "All", "%.0f", payments, func(m Means) float64 { return m.All })
	for i := range tables[0].Machines {
		row(w, fmt.Sprint("Of that, on machine ", i), "%.0f", payments, func(m Means) float64 { return m.OnMachine[i] })
	}
	row(w, "Met a collection, or the 0.5 s after one", "%.0f%%", payments, func(m Means) float64 { return 100 * m.Collection })
	row(w, "Met a checkpoint", "%.0f%%", payments, func(m Means) float64 { return 100 * m.Checkpoint })
	row(w, "Met a collection at the peers, likewise", "%.0f%%", payments, func(m Means) float64 { return 100 * m.PeersCollection })
	row(w, "Met a checkpoint at the peers", "%.0f%%", payments, func(m Means) float64 { return 100 * m.PeersCheckpoint })

	head(w, "Share", machineHeads)
	row(w, "Computing", "%.1f%%", machines, func(m Machine) float64 { return 100 * m.Computing })
	row(w, "In the kernel", "%.1f%%", machines, func(m Machine) float64 { return 100 * m.Kernel })
	row(w, "Its cores idle while waiting for the disk", "%.1f%%", machines, func(m Machine) float64 { return 100 * m.Disk })
	row(w, "Its cores idle otherwise", "%.1f%%", machines, func(m Machine) float64 { return 100 * m.Idle })
	row(w, "Its cores withheld by the host", "%.1f%%", machines, func(m Machine) float64 { return 100 * m.Withheld })
	row(w, "Time with a checkpoint under way", "%.1f%%", machines, func(m Machine) float64 { return 100 * m.Checkpointing })
	row(w, "Time with a collection under way", "%.1f%%", machines, func(m Machine) float64 { return 100 * m.Collecting })
	row(w, "Collections", "%.0f", machines, func(m Machine) float64 { return float64(m.Collections) })
	fmt.Fprintln(w)
}

func head(w io.Writer, corner string, columns []string) {
	fmt.Fprintf(w, "\n| %s | %s |\n|%s\n", corner, strings.Join(columns, " | "), strings.Repeat(" --- |", len(columns)+1))
}

func row[T any](w io.Writer, name, format string, columns []T, cell func(T) float64) {
	fmt.Fprint(w, "| ", name, " |")
	for _, c := range columns {
		fmt.Fprintf(w, " "+format+" |", cell(c))
	}
	fmt.Fprintln(w)
}
