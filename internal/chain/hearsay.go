package chain

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/consensus"
)

// This file has what a Lookout learns from peers. Where headers are costly or blocks are signed, one peer can prove that we are behind. A node
// that serves a crowd then takes nobody's word for it, since a crowd can be bought.

const (
	// hearsayLife is how long a peer's word holds without being repeated.
	hearsayLife = 30 * time.Second
	// rumourGaps is how many blocks must be overdue, on a chain that keeps a pace, before peers are believed.
	rumourGaps = 5
)

// Hearsay takes the height of a peer that we chose to ask, or zero for one that has not answered yet.
// Only what most of them say is believed, and not for long.
func (l *Lookout) Hearsay(now time.Time, peer ln.NodeID, height int32) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hearsay == nil {
		l.hearsay = map[ln.NodeID]claim{}
	}
	maps.DeleteFunc(l.hearsay, func(_ ln.NodeID, c claim) bool { return now.Sub(c.at) > hearsayLife })
	if _, known := l.hearsay[peer]; height > 0 || !known {
		l.hearsay[peer] = claim{height: height, at: now}
	}
	claims := slices.SortedFunc(maps.Values(l.hearsay), func(a, b claim) int { return cmp.Compare(b.height, a.height) })
	l.rumour = claim{}
	if needed := max(len(claims)/2+1, l.Quorum); needed <= len(claims) {
		l.rumour = claim{"most of the peers asked", claims[needed-1].height, now}
	}
	l.weigh(now)
}

// rumoured reports whether most peers say that the server is behind.
func (l *Lookout) rumoured() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(l.rumour.height, l.report.Claimed)-maxLag > l.report.Height
}

// overdue reports whether the tip is old enough for anybody's mere word to count against it.
func (l *Lookout) overdue(now time.Time) bool {
	return l.report.Pace == 0 || max(now.Sub(l.report.Stamp), now.Sub(l.moved)) >= rumourGaps*l.report.Pace
}

// Evidence returns the headers that prove our tip to a peer, or nil.
func (l *Lookout) Evidence() []byte {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.report.Checked.Evidence()
}

// Shown takes a peer's Evidence, and the height that it gives for it. Only the headers are believed.
func (l *Lookout) Shown(now time.Time, height int32, evidence []byte) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.report.Checked.Lacks(evidence) {
		l.evidence, l.evidenceAt = slices.Clone(evidence), height
		l.weigh(now)
	}
}

// Seal returns what proves our tip to a peer on a signet, or nil.
func (l *Lookout) Seal() []byte {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.report.Seal
}

// ShownSeal takes a peer's Seal.
func (l *Lookout) ShownSeal(now time.Time, raw []byte) {
	seal := decodeSeal(raw)
	if l == nil || seal == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if height := l.report.Checked.SealedHeight(seal, max(l.sealed.height, l.report.Height+maxLag+1)); height > 0 {
		l.sealed = claim{"a peer's signed block", height, now}
		l.weigh(now)
	}
}

// peersClaim is the height that the peers have made credible.
func (l *Lookout) peersClaim(now time.Time) claim {
	if now.Sub(l.rumour.at) > hearsayLife {
		l.rumour = claim{}
	}
	if l.report.Checked.Lacks(l.evidence) {
		return claim{who: "a peer's headers", height: max(l.evidenceAt, l.report.Height+consensus.EvidenceLength)}
	}
	l.evidence = nil
	// A proof lapses only while our own chain grows, as it would if the signers had left that block's.
	if (!l.moved.After(l.sealed.at) || now.Sub(l.sealed.at) <= hearsayLife) && l.sealed.height-maxLag > l.report.Height {
		return l.sealed
	}
	l.sealed = claim{}
	if provable := l.report.Checked.Costly() || l.report.Seal != nil; !l.overdue(now) || l.Quorum > 1 && provable {
		return claim{}
	}
	return l.rumour
}
