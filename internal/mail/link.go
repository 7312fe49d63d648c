package mail

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/group"
)

const (
	// ackDelay is how long an acknowledgement waits for a letter to ride on.
	ackDelay = 100 * time.Millisecond
	// pollEvery is how often a sender with letters in flight asks where the receiver is. A poll
	// repeats no letters, so a receiver that is only slow is not given more to do.
	pollEvery = 250 * time.Millisecond
	// A packet is full at packetBytes, and a link at windowBytes unacknowledged. Either can be
	// passed by one letter.
	packetBytes = 512 << 10
	windowBytes = 4 << 20
)

// packet is all that one Step has to say to one group.
type packet struct {
	// First is the number of Letters[0], or of the next letter if there are none.
	First   uint64
	Letters bundle
	// Poll asks for an answer at once.
	Poll bool
	// Expected acknowledges every letter below it. Missing asks for the rest again.
	Expected uint64
	Missing  bool
	// room saves an allocation in most packets.
	room [2][]byte
}

func (p *packet) Walk(w *codec.Walker) {
	codec.Number(w, &p.First)
	p.Letters.Walk(w)
	codec.Number(w, &p.Expected)
	w.Flags(&p.Poll, &p.Missing)
}

func init() { codec.Register(300, &packet{}) }

// link is the traffic with one group, both ways.
type link struct {
	peer   group.Index
	stored counters
	// If it is busy, errand is its place in the Box's list.
	busy   bool
	errand int

	// queue holds the letters from number acked on. The first sent of them, flying bytes in all,
	// are on their way.
	queue           [][]byte
	acked           uint64
	sent, flying    int
	pollAt, pruneAt time.Time
	// bundles holds where each stored bundle begins, and bundled where the last one ends.
	bundles []uint64
	bundled uint64
	// unsaved holds what is to be stored for the letters after that.
	unsaved bundle

	expected uint64
	ackAt    time.Time
	// ackBytes counts what has come in since the last acknowledgement.
	ackBytes int
	// missing says that a gap is to be reported. inGap keeps every later packet from reporting it again.
	missing, inGap bool
}

// end is the number of the next letter to be sent.
func (l *link) end() uint64 { return l.acked + uint64(len(l.queue)) }

// endOfBundle is where the stored bundle at index i ends.
func (l *link) endOfBundle(i int) uint64 {
	if i+1 < len(l.bundles) {
		return l.bundles[i+1]
	}
	return l.bundled
}

// receive returns the letters of p that are new.
func (l *link) receive(p *packet, now time.Time) [][]byte {
	if p.Expected > l.bundled {
		// It answers letters that a later leader sent, so its own would make no sense to this one.
		return nil
	}
	l.acknowledge(p, now)
	if p.First > l.expected {
		l.missing = l.missing || p.Poll || !l.inGap
		l.inGap = true
		return nil
	}
	fresh := p.Letters[min(l.expected-p.First, uint64(len(p.Letters))):]
	if len(fresh) > 0 {
		l.expected += uint64(len(fresh))
		l.inGap = false
		l.ackBytes += size(fresh)
		l.ackAt = group.Sooner(l.ackAt, now.Add(ackDelay))
	}
	if p.Poll || len(fresh) < len(p.Letters) || l.ackBytes >= windowBytes/4 {
		l.ackAt = now
	}
	return fresh
}

func (l *link) acknowledge(p *packet, now time.Time) {
	if p.Expected < l.acked {
		return // an old packet
	}
	if n := int(p.Expected - l.acked); n > 0 {
		landed := min(n, l.sent)
		l.sent -= landed
		l.flying -= size(l.queue[:landed])
		l.queue, l.acked = slices.Delete(l.queue, 0, n), p.Expected
		l.pruneAt = group.Sooner(l.pruneAt, now.Add(pruneDelay))
	}
	if p.Missing {
		l.sent, l.flying = 0, 0
	}
	if l.sent == 0 {
		l.pollAt = time.Time{}
	}
}

func (l *link) canSend() bool { return l.sent < len(l.queue) && l.flying < windowBytes }

// next returns the packet to send now, if there is one.
func (l *link) next(now time.Time) *packet {
	poll, first := due(l.pollAt, now), l.sent
	for limit := l.flying + packetBytes; l.canSend() && l.flying < limit; l.sent++ {
		l.flying += len(l.queue[l.sent])
	}
	if l.sent > 0 && (poll || l.pollAt.IsZero()) {
		l.pollAt = now.Add(pollEvery)
	}
	if l.sent == first && !poll && !l.missing && !due(l.ackAt, now) {
		return nil
	}
	p := &packet{First: l.acked + uint64(first), Poll: poll, Expected: l.expected, Missing: l.missing}
	p.Letters = append(p.room[:0], l.queue[first:l.sent]...)
	l.missing, l.ackAt, l.ackBytes = false, time.Time{}, 0
	return p
}

func (l *link) wake(now time.Time) time.Time {
	if l.canSend() {
		return now
	}
	return group.Sooner(l.pollAt, group.Sooner(l.ackAt, l.pruneAt))
}

func size(letters [][]byte) (bytes int) {
	for _, letter := range letters {
		bytes += len(letter)
	}
	return bytes
}
