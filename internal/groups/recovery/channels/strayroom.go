package channels

import (
	"slices"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/stray"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Anybody can fill blocks with transactions in the shape of commitments, and each shard has an index of its own. So an index
// keeps only the newest of those that show no sign of being ours. It has more room while peers are expected to return lost channels' backups.
// If one's close may have been left out, the blocks are read again. See journal/bounding-strays.md.

const (
	// maxStrayOutputs takes about 2 MB.
	maxStrayOutputs = 5000
	// After a sign of a loss there is room for restoredOutputs, and for a close of each of the node's channels, which other shards take for strays.
	restoredOutputs, outputsPerClose = 25_000, 4
	// keepAllFor is for how many blocks. Every lost HTLC has expired by then.
	keepAllFor = 2 * switchkit.MaxExpiry
)

// gaps says what an index may lack, and whether that matters.
type gaps struct {
	// LeftOut is the height of the newest commitment that it has dropped.
	LeftOut int32 `cbor:"1,keyasint,omitzero"`
	// Epoch is the last of the Trust's that has been dealt with, or nil before the first.
	Epoch *uint64 `cbor:"2,keyasint,omitzero"`
	// LostSince is the first block that can have the close of a channel that the last restore lost. It is zero if there has been none.
	LostSince int32 `cbor:"3,keyasint,omitzero"`
	// KeepUntil is the last block with the larger room.
	KeepUntil int32 `cbor:"4,keyasint,omitzero"`
	// Since is the first block after those that a restore from the seed had to search, and Birth is that restore's. Nothing earlier is dropped.
	Since int32 `cbor:"5,keyasint,omitzero"`
	Birth int32 `cbor:"6,keyasint,omitzero"`
}

func (g *gaps) merge(other gaps) {
	if g.LostSince == 0 || other.LostSince != 0 && other.LostSince < g.LostSince {
		g.LostSince = other.LostSince
	}
	g.LeftOut, g.KeepUntil = max(g.LeftOut, other.LeftOut), max(g.KeepUntil, other.KeepUntil)
	g.Since, g.Birth = max(g.Since, other.Since), max(g.Birth, other.Birth)
}

// boundsStrays is false for a light phone, whose index has only what it has asked for.
func (s *lostChannels) boundsStrays() bool {
	return format.Has(format.BoundedStrays) && !chain.IsLight(s.Chain)
}

func (s *lostChannels) fromSeed() bool { return s.Birth > 0 || s.search.FromSeed }

// seedRoom is for a node that began from its seed. Its own closes may be in any block before the restore, and reading
// all those again would take days, so only the later ones are bounded. Their room stays large, and grows with the channels that it hears of.
func (s *lostChannels) seedRoom(room *stray.Room, height int32) *stray.Room {
	x := s.search
	if x.Gaps.Since == 0 {
		if x.Behind != nil || s.Shared.Tip == 0 || height < s.Shared.Tip {
			return nil
		}
		x.Gaps.Since, x.Gaps.Birth = height+1, s.Birth
		x.save(s.Env)
	}
	room.Outputs, room.ByWorth, room.Since = s.roomFor(len(x.leads.byHint)+len(s.Active())), true, x.Gaps.Since
	return room
}

// roomFor takes the number of this shard's channels.
func (s *lostChannels) roomFor(channels int) int {
	return restoredOutputs + outputsPerClose*channels*slot.Count/max(1, s.Slots.Mine().Len())
}

// strayRoom returns the bound at a block, or nil.
func (s *lostChannels) strayRoom(height int32) *stray.Room {
	x := s.search
	if !s.boundsStrays() {
		return nil
	}
	s.noteRestore()
	room := &stray.Room{Outputs: maxStrayOutputs, Wanted: s.mayBeOurs, LeftOut: func(height int32) {
		if x.Gaps.LeftOut == 0 && x.Gaps.LostSince == 0 && len(x.leads.byHint) > 0 { // It has lost channels, at an unknown time.
			x.Gaps.LostSince = x.From
		}
		x.Gaps.LeftOut = max(x.Gaps.LeftOut, height)
		x.save(s.Env)
	}}
	if s.fromSeed() {
		return s.seedRoom(room, height)
	}
	if height <= x.Gaps.KeepUntil {
		if s.restoredRoom == 0 {
			s.restoredRoom = s.roomFor(len(channel.Aliases(s.Env)))
		}
		room.Outputs, room.ByWorth = s.restoredRoom, true
	}
	return room
}

// mayBeOurs reports whether claim could make anything of a commitment.
func (s *lostChannels) mayBeOurs(c *stray.Commitment) bool {
	leads := s.search.leads
	return len(leads.byHint[c.Number.Hint()]) > 0 || slices.ContainsFunc(c.Outputs, func(o stray.Output) bool {
		_, pooled := s.pool()[o.Script]
		return o.SpentAt == 0 && (pooled || leads.byPayout[o.Script] != nil)
	})
}

// noteRestore acts once on each new sign of one. The first epoch is no sign, unless it is why the search has begun.
func (s *lostChannels) noteRestore() {
	x, epoch := s.search, s.Gate.Epoch()
	switch g := &x.Gaps; {
	case g.Epoch != nil && *g.Epoch == epoch:
	case g.Epoch == nil && !x.bySign:
		g.Epoch = &epoch
		x.save(s.Env)
	default:
		if g.Epoch = &epoch; g.KeepUntil < s.Shared.Height {
			g.LostSince = 0 // That restore is long past.
		}
		s.keepAll()
	}
}

// keepAll raises the bound. A lost channel is younger than the disk, so its close is in a block that was read after the restore.
// A restore that nothing showed at the time is taken to have been at the last start, or in the last two weeks.
func (s *lostChannels) keepAll() {
	x := s.search
	switch g := &x.Gaps; {
	case g.LostSince != 0:
	case g.LeftOut == 0: // An earlier release may have seen the restore.
		g.LostSince = x.From
	default:
		g.LostSince = max(x.From, min(x.began, s.Shared.Height-switchkit.MaxExpiry))
	}
	x.Gaps.KeepUntil = max(s.Shared.Height, s.Shared.Tip) + keepAllFor
	x.save(s.Env)
}

// fillGaps follows the news of a lost channel, whose close may have been left out.
func (s *lostChannels) fillGaps() {
	x := s.search
	if !s.boundsStrays() {
		return
	}
	s.noteRestore()
	s.keepAll()
	since := x.Gaps.LostSince
	if s.fromSeed() && x.Gaps.Since != 0 {
		since = x.Gaps.Since
	}
	if x.Gaps.LeftOut >= since && (x.Behind == nil || x.Behind.Height >= since) {
		x.Gaps.LeftOut, x.Behind = since-1, &blockcursor.Place{Cursor: chain.Cursor{Height: since - 1}}
		x.save(s.Env)
		s.rescan()
	}
}
