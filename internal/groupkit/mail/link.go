package mail

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
)

const (
	// ackDelay is how long an acknowledgement waits for a letter to ride on.
	ackDelay = 100 * time.Millisecond
	// pollEvery is how often a sender with letters in flight asks where the receiver is. A poll
	// repeats no letters, so a receiver that is only slow is not given more to do.
	pollEvery = 250 * time.Millisecond
	// Two of a hub's many shards exchange only a few letters a second, so between shards an acknowledgement
	// waits for this much longer, and so does the first poll. A new leader asks for what it lacks, so that slows
	// only the repair of a lost packet that no other follows.
	leisure = time.Second
	// For waryFor after a sign of loss or of a new leader, a sender polls without leisure.
	waryFor = 5 * time.Second
	// So many letters are acknowledged at once, since senders take a long backlog for congestion.
	ackLetters = 512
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
	// Oldest says that the sender has no letter before First.
	Oldest bool
	// Eras is zero unless one of the two groups has had an override.
	Eras eras
	// room saves an allocation in most packets.
	room [2][]byte
}

func (p *packet) Walk(w *codec.Walker) {
	codec.Number(w, &p.First)
	p.Letters.Walk(w)
	codec.Number(w, &p.Expected)
	overridden := p.Eras.Mine != 0 || p.Eras.Yours != 0
	w.Flags(&p.Poll, &p.Missing, &p.Oldest, &overridden)
	if overridden {
		p.Eras.Walk(w)
	}
}

func init() {
	codec.Register(codec.Messages{
		300: &packet{},
	})
}

// link is the traffic with one group, both ways.
type link struct {
	peer group.Index
	// stored is what a new leader would find, and filed what the link's own row has of that.
	stored, filed counters
	past          past
	// leisure is zero on a link with the control group, whose letters have deadlines.
	leisure   time.Duration
	waryUntil time.Time
	// If it is busy, errand is its place in the Box's list.
	busy   bool
	errand int

	// queue holds the letters from number acked on. The first sent of them, flying bytes in all,
	// are on their way.
	queue           [][]byte
	acked           uint64
	sent, flying    int
	pollAt, pruneAt time.Time
	// repeats counts the times that the receiver has asked for the same letters again. On a slow network those reports
	// can all be about one loss, so from the second on, only one letter is repeated until that is acknowledged.
	repeats int
	// overdueAt is when the last that was sent would call for a poll.
	overdueAt time.Time
	// bundled is where the last of the bundles ends.
	bundles []storedBundle
	bundled uint64
	// unsaved holds what is to be stored for the letters after that.
	unsaved bundle

	expected uint64
	ackAt    time.Time
	// These count what has come in since the last acknowledgement.
	ackBytes, ackLetters int
	// missing says that a gap is to be reported. inGap keeps every later packet from reporting it again.
	missing, inGap bool
	// room keeps the lists of a link with little traffic beside it, since such a link is not in the cache.
	room struct {
		queue   [6][]byte
		unsaved [2][]byte
		bundles [6]storedBundle
	}
}

func newLink(self, peer group.Index, now time.Time) *link {
	l := &link{peer: peer, waryUntil: now.Add(waryFor)}
	l.queue, l.unsaved, l.bundles = l.room.queue[:0], l.room.unsaved[:0], l.room.bundles[:0]
	if self != group.Control && peer != group.Control {
		l.leisure = leisure
	}
	return l
}

// end is the number of the next letter to be sent.
func (l *link) end() uint64 { return l.acked + uint64(len(l.queue)) }

// endOfBundle is where the stored bundle at index i ends.
func (l *link) endOfBundle(i int) uint64 {
	if i+1 < len(l.bundles) {
		return l.bundles[i+1].first
	}
	return l.bundled
}

// receive returns the letters of p that are new.
func (l *link) receive(p *packet, now time.Time) [][]byte {
	if !l.realign(p) {
		return nil
	}
	if p.Eras.Yours == l.past.era() {
		if p.Expected > l.bundled {
			// It answers letters that a later leader sent, so its own would make no sense to this one.
			return nil
		}
		l.acknowledge(p, now)
	}
	if p.Eras.Yours < l.past.era() { // Its sender must hear of our override first, and then sends the letters again.
		return nil
	}
	if p.First > l.expected {
		l.missing = l.missing || p.Poll || !l.inGap
		l.inGap = true
		return nil
	}
	fresh := p.Letters[min(l.expected-p.First, uint64(len(p.Letters))):]
	if len(fresh) > 0 {
		l.expected += uint64(len(fresh))
		l.inGap = false
		l.ackBytes, l.ackLetters = l.ackBytes+size(fresh), l.ackLetters+len(fresh)
		l.ackAt = group.Sooner(l.ackAt, now.Add(ackDelay+l.leisure))
	}
	if p.Poll || len(fresh) < len(p.Letters) || l.ackBytes >= windowBytes/4 || l.ackLetters >= ackLetters {
		l.ackAt = now
	}
	return fresh
}

func (l *link) acknowledge(p *packet, now time.Time) {
	if p.Expected < l.acked {
		if p.Missing && p.Eras.Mine != 0 { // it may wait for letters that it has lost, and must hear of our oldest
			l.sent, l.flying = 0, 0
		}
		return // an old packet
	}
	if n := int(p.Expected - l.acked); n > 0 {
		landed := min(n, l.sent)
		l.sent -= landed
		l.flying -= size(l.queue[:landed])
		l.queue, l.acked, l.repeats = slices.Delete(l.queue, 0, n), p.Expected, 0
		l.pruneAt, l.pollAt = group.Sooner(l.pruneAt, now.Add(pruneDelay)), l.overdueAt
	}
	if p.Missing {
		if l.sent > 0 {
			l.repeats++
		}
		l.sent, l.flying, l.waryUntil = 0, 0, now.Add(waryFor)
	}
	if l.sent == 0 {
		l.pollAt = time.Time{}
	}
}

// patience is how long a letter that is sent now may go unacknowledged. A new leader cannot ask
// for the first one ever.
func (l *link) patience(now time.Time) time.Duration {
	if l.acked == 0 || now.Before(l.waryUntil) {
		return pollEvery
	}
	return pollEvery + l.leisure
}

func (l *link) canSend() bool {
	return l.sent < len(l.queue) && l.flying < windowBytes && (l.sent == 0 || !l.probing())
}

func (l *link) probing() bool { return l.repeats > 1 }

// next returns the packet to send now, if there is one.
func (l *link) next(now time.Time) *packet {
	poll, first := due(l.pollAt, now), l.sent
	for limit := l.flying + packetBytes; l.canSend() && l.flying < limit; l.sent++ {
		l.flying += len(l.queue[l.sent])
	}
	if l.sent > first {
		l.overdueAt, poll = now.Add(l.patience(now)), poll || l.probing()
	}
	if poll {
		l.pollAt = now.Add(pollEvery)
	} else if l.sent > 0 && l.pollAt.IsZero() {
		l.pollAt = l.overdueAt
	}
	if l.sent == first && !poll && !l.missing && !due(l.ackAt, now) {
		return nil
	}
	p := &packet{First: l.acked + uint64(first), Poll: poll, Expected: l.expected, Missing: l.missing, Oldest: first == 0, Eras: l.past.eras()}
	p.Letters = append(p.room[:0], l.queue[first:l.sent]...)
	l.missing, l.ackAt, l.ackBytes, l.ackLetters = false, time.Time{}, 0, 0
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
