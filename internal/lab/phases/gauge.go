package phases

import (
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"harborlane.example/spliced/internal/lab/proc"
)

// The cores' counters are dearer to read, so only one gauge in coresEvery has new ones.
const gaugeEvery, coresEvery = 50 * time.Millisecond, 10

// gauge is a process at one moment. Its counts and times are totals.
type gauge struct {
	At                        Instant
	Collecting, Checkpointing bool
	Collections               uint64
	Computing, Kernel         time.Duration
	Cores                     coreTimes
}

// coreTimes are seconds, summed over the cores that the process may use.
type coreTimes struct{ All, Disk, Idle, Withheld float64 }

// Watch gauges the process for the rest of its life.
func (r *Recorder) Watch(checkpointing func() bool) {
	if r == nil {
		return
	}
	go func() {
		var g gauge
		var collector collector
		for n := 0; ; n++ {
			var used syscall.Rusage
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // Only a bad argument fails.
			g.Computing, g.Kernel = time.Duration(used.Utime.Nano()), time.Duration(used.Stime.Nano())
			g.At, g.Checkpointing = now(), checkpointing()
			g.Collections, g.Collecting = collector.look()
			if n%coresEvery == 0 {
				g.Cores = readCores()
			}
			r.mu.Lock()
			r.gauges = append(r.gauges, g)
			r.mu.Unlock()
			time.Sleep(gaugeEvery)
		}
	}()
}

// collector knows that a collection has begun from its first pause.
type collector struct{ ended, pausesThen uint64 }

// look counts those that have ended, and reports whether any has run since the last look.
func (c *collector) look() (ended uint64, running bool) {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/sched/pauses/total/gc:seconds"}}
	metrics.Read(samples)
	var pauses uint64
	for _, n := range samples[1].Value.Float64Histogram().Counts {
		pauses += n
	}
	running = pauses != c.pausesThen
	if ended = samples[0].Value.Uint64(); ended != c.ended {
		c.ended, c.pausesThen = ended, pauses
	}
	return ended, running
}

// readCores is zero where the system does not say.
func readCores() (t coreTimes) {
	fs, _ := procfs.NewDefaultFS()
	stat, _ := fs.Stat()
	cores, _ := proc.Cores()
	for _, core := range cores {
		c := stat.CPU[int64(core)]
		t.All += c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Iowait + c.Idle + c.Steal
		t.Disk, t.Idle, t.Withheld = t.Disk+c.Iowait, t.Idle+c.Idle, t.Withheld+c.Steal
	}
	return t
}
