package replica

import (
	"slices"
	"time"
)

const (
	// A healthy machine is never quiet for over usualBeats. It is missed after missedBeats, which allows
	// TCP to repeat a lost packet. From lastBeat on, Raft's own timers have taken over. That leaves even
	// the most strained machine time to miss, in one beat, the mates that fell silent together.
	usualBeats  = 3
	missedBeats = 6
	lastBeat    = missedBeats + 2*mostStrain + togetherBeats
	// A delay is remembered as mostStrain beats at most, and one beat of it is forgotten each easeBeats.
	mostStrain = 12
	easeBeats  = 20
)

// silences decides when a mate has been quiet for too long. It counts its own beats and not the time, so
// that a stall of this machine is not taken for the silence of the others. And it allows for twice the
// longest recent delay, of the mate or of this machine: an election is the last thing that an overloaded
// hub needs.
type silences struct {
	beats  int
	strain int // by how many beats this machine has lately been late
	mates  map[int]*silence
}

type silence struct {
	beats  int
	strain int // by how many beats it has lately been late, and then spoken
}

func newSilences() *silences { return &silences{mates: map[int]*silence{}} }

// uneasy reports whether any of the machines is late.
func (all *silences) uneasy(machines []int) bool {
	return slices.ContainsFunc(machines, func(machine int) bool {
		s := all.mates[machine]
		return s != nil && s.beats >= usualBeats && s.beats < lastBeat
	})
}

// beat comes before each round of missed, with how late this machine is in waking or in reading its sockets.
func (all *silences) beat(late time.Duration) {
	all.beats++
	if all.beats%easeBeats == 0 {
		all.strain = max(0, all.strain-1)
		for _, s := range all.mates {
			s.strain = max(0, s.strain-1)
		}
	}
	all.strain = max(all.strain, min(int(late/beatEvery), mostStrain))
}

// missed takes what a machine has done since the last beat. It returns for how many beats it has been
// quiet if it should be missed now, and otherwise zero.
func (all *silences) missed(machine int, heard, hungUp bool) int {
	s := all.mates[machine]
	if s == nil {
		s = new(silence)
		all.mates[machine] = s
	}
	if heard && !hungUp {
		if s.beats <= lastBeat { // A longer silence was an outage, and says nothing of its load.
			s.strain = max(s.strain, min(s.beats-usualBeats, mostStrain))
		}
		s.beats = 0
		return 0
	}
	s.beats++
	if s.beats > lastBeat || !hungUp && s.beats < missedBeats+2*max(all.strain, s.strain) {
		return 0
	}
	return s.beats
}
