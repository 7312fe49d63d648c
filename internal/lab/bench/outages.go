package bench

import (
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

const (
	// leastOutage is the shortest silence that counts as a freeze or a partition.
	leastOutage = time.Second
	// blackoutSpread is how far apart the machines may lose power in one cut.
	blackoutSpread = 5 * time.Second
)

// lives has the beats of one hub host, for each time that it was started.
type lives [][]beat

// outages works out what was done to the hub's hosts from outside, up to the end of the drain.
func outages(hosts []lives, end time.Duration) (faults []record.Fault) {
	for machine, lives := range hosts {
		var own []record.Fault
		note := func(kind workload.FaultKind, from, to time.Duration) {
			span := workload.Span{Start: from, End: to}
			if from < end && !slices.ContainsFunc(own, func(f record.Fault) bool { return f.Start < to && from < f.End }) {
				own = append(own, record.Fault{Kind: kind, Machine: machine, Span: span, Outside: true})
			}
		}
		lives = slices.DeleteFunc(slices.Clone(lives), func(beats []beat) bool { return len(beats) == 0 })
		for n, beats := range lives {
			if last := beats[len(beats)-1].At; n+1 < len(lives) {
				note(workload.Kill, last, lives[n+1][0].At)
			} else {
				note(workload.Kill, last, workload.Forever)
			}
			for i := 1; i < len(beats); i++ {
				if beats[i].At-beats[i-1].At > leastOutage {
					note(workload.Pause, beats[i-1].At, beats[i].At)
				}
			}
			for i := 1; i < len(beats); i++ {
				if from, to := beats[i-1].Heard, beats[i].Heard; to-from > leastOutage && majorityRan(hosts, (from+to)/2) {
					// The others were back somewhat before the beat that heard them.
					note(workload.Partition, from, to-pulseEvery)
				}
			}
		}
		faults = append(faults, own...)
	}
	slices.SortFunc(faults, func(a, b record.Fault) int { return cmp.Compare(a.Start, b.Start) })
	return joinBlackouts(faults, len(hosts))
}

// majorityRan reports whether most hosts were running at time t. If not, their silence was no partition.
func majorityRan(hosts []lives, t time.Duration) bool {
	running := 0
	for _, lives := range hosts {
		if slices.ContainsFunc(slices.Concat(lives...), func(b beat) bool { return (b.At - t).Abs() < 2*pulseEvery }) {
			running++
		}
	}
	return 2*running > len(hosts)
}

// joinBlackouts makes one fault of power cuts that left no machine running. It ends when the first is back.
func joinBlackouts(faults []record.Fault, machines int) []record.Fault {
	for _, last := range slices.Clone(faults) {
		down := func(f record.Fault) bool {
			return f.Kind == workload.Kill && f.Machine != record.Every && f.Contains(last.Start)
		}
		if len(slices.DeleteFunc(slices.Clone(faults), func(f record.Fault) bool { return !down(f) })) < machines {
			continue
		}
		joined, place := last, len(faults)
		joined.Machine = record.Every
		for i, f := range slices.Backward(faults) {
			if down(f) && last.Start-f.Start < blackoutSpread {
				joined.Start, joined.End, place = f.Start, min(joined.End, f.End), i
				faults = slices.Delete(faults, i, i+1)
			}
		}
		faults = slices.Insert(faults, place, joined)
	}
	return faults
}
