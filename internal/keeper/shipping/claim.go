package shipping

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/keeper/vault"
	"harborlane.example/spliced/internal/money/recovery"
)

// ClaimID is random.
type ClaimID [16]byte

// Claim is a directory's right to write a wallet's chain. A new one supersedes the last as soon as the vault has its first entry.
type Claim struct {
	ID ClaimID `cbor:"1,keyasint"`
	// Restored is false for a wallet that has enrolled by itself.
	Restored bool `cbor:"2,keyasint,omitzero"`
	// Ancestors are the claims that this one has taken over from, newest first.
	Ancestors []Ancestor `cbor:"3,keyasint,omitempty"`
}

// Ancestor is an earlier claim, as far as a later one has inherited it. Its device can go on from there only if the vault loses the later claim.
type Ancestor struct {
	ID ClaimID `cbor:"1,keyasint"`
	// Through is the number of the last record that was inherited.
	Through uint64 `cbor:"2,keyasint"`
}

const everyRecord uint64 = math.MaxUint64

// maxAncestors bounds a header's size.
const maxAncestors = 16

// Line returns the Ancestors of the next claim of the same directory, which has all of this one's records.
func (c Claim) Line() []Ancestor { return Ancestor{c.ID, everyRecord}.before(c.Ancestors) }

func (a Ancestor) before(earlier []Ancestor) []Ancestor {
	return append([]Ancestor{a}, earlier[:min(len(earlier), maxAncestors-1)]...)
}

// Descent is what the device leaves with its peers.
func (c Claim) Descent() recovery.Descent {
	descent := recovery.Descent{c.ID.short()}
	for _, a := range c.Ancestors {
		descent = append(descent, a.ID.short())
	}
	return descent
}

func (id ClaimID) short() uint64 { return binary.BigEndian.Uint64(id[:]) }

// inherits reports whether the claim has taken over every record of another claim's head.
func (c Claim) inherits(h *header) bool {
	return slices.ContainsFunc(c.Ancestors, func(a Ancestor) bool { return a.ID == h.Claim && h.lastRecord() <= a.Through })
}

// NewClaim is for a wallet that enrols. It takes no chain from another device.
func NewClaim(random io.Reader) (c Claim) {
	_, _ = io.ReadFull(random, c.ID[:]) // Neither source of ours can fail.
	return c
}

// ErrOccupied is for a wallet that enrols, and finds a state that is neither its own past nor a successor's.
var ErrOccupied = errors.New("the vault has another device's state for this seed, which this wallet does not continue. Keep this wallet. " +
	"If the other device is gone for good, name the vault again with accept_risk (`spliced vault set ADDRESS --accept-risk`), which replaces that state")

// stranger reports whether a head is that of a device which neither precedes the claim nor has taken over from it.
func (c Claim) stranger(h *header) bool {
	// A claim of this very directory, whose making was cut short, is no successor.
	follows := slices.ContainsFunc(h.Ancestors, func(a Ancestor) bool { return a.ID == c.ID && a.Through != everyRecord })
	return h.Claim != c.ID && h.Flag != left && !c.inherits(h) && !follows
}

var (
	errSuperseded = errors.New("superseded")
	errForgetful  = errors.New("it has lost entries, so it cannot say that no other device has the wallet")
)

// relation is how a head stands to the disk. A greater one overrules a lesser.
type relation uint8

const (
	// ours: the disk has all that the head has, and the journal the rest.
	ours relation = iota
	// ancestor: the vault has lost entries that it had acknowledged.
	ancestor
	// foreign: another device has written it.
	foreign
)

// judge returns the head to write on, or errSuperseded. A device writes only on a head whose records it has, whoever wrote that.
// So after a rollback the first device to write has the wallet, and nothing that the vault holds is overwritten.
func (s *Shipper) judge(answer *vault.Head) (*head, error) {
	h := &head{Position: answer.Position, room: roomOf(answer), rolledBack: answer.RolledBack}
	found, claim := ancestor, s.cfg.Claim
	enrolling := !claim.Restored && !slices.ContainsFunc(s.gates[:], func(g *gate) bool { return g.journal.acked.Seq > 0 })
	if answer.Position != (vault.Position{}) {
		var err error
		if h.header, err = s.crypt.headerOf(answer); errors.Is(err, errLaterRelease) && !enrolling { // No directory goes back to an earlier format.
			return nil, errSuperseded
		} else if err != nil {
			return nil, err
		}
		switch {
		case h.Claim == claim.ID:
			found = s.compare(h.Positions)
		case claim.inherits(&h.header), h.Flag == left && enrolling:
		case enrolling && claim.stranger(&h.header):
			return nil, ErrOccupied
		default:
			found = foreign
		}
	}
	if found == foreign {
		return nil, errSuperseded
	}
	if !enrolling && (found == ancestor || answer.RolledBack) { // A successor's claim may be among what is lost.
		if s.cfg.Leave {
			return nil, errForgetful
		}
		s.doubt()
		s.doubtWallet(h)
		// The claim cannot tell the hub of a copy's original, which may have closed unseen.
		lost := found == ancestor || !answer.Moved
		s.news.Copied = s.news.Copied || lost && h.Claim == claim.ID && h.Lineage.Imprint != s.cfg.Imprint
	}
	if found == ancestor { // The entries no longer lead up to the journal, so all rows must be sent again.
		h.header, s.acked = header{Pass: h.refill()}, acknowledged{}
		for i, g := range s.gates {
			h.Positions[i] = g.journal.acked
		}
		if !enrolling && !s.refilled {
			s.refilled = true
			s.cfg.Log.Warn("the vault has lost entries that it had acknowledged, so the wallet's state is being sent again")
		}
	}
	return h, nil
}

// doubt has the shard withhold the commitments that the vault has not acknowledged, and ask its peers anew. It repeats those that they confirm.
func (s *Shipper) doubt() {
	g := s.gates[shard]
	s.news.Forgetful, s.news.Acknowledged = true, g.journal.broadcasts(0, g.journal.acked.Seq)
	g.held = slices.DeleteFunc(g.held, func(e effect) bool { return e.txid != nil && e.seq > g.journal.acked.Seq })
	g.dropLinks()
}

// News is for the start of each of the shard's Steps, which must store what follows from it.
func (s *Shipper) News() recovery.VaultNews {
	s.mu.Lock()
	defer s.mu.Unlock()
	news := s.news
	news.Detached, news.Full, s.news = s.state != Attached, s.acked.full, recovery.VaultNews{}
	if news.Forgetful {
		s.gates[shard].storeFirst()
	}
	return news
}

// storingDoubt forbids a write, which would clear the vault's only sign of its loss.
func (s *Shipper) storingDoubt() bool {
	control := s.gates[group.Control]
	return s.news.Forgetful || s.gates[shard].storing > 0 || control.waitingAfter != nil || control.storing > 0
}

func (s *Shipper) compare(positions [groups]position) relation {
	worst := ours
	for index, at := range positions {
		g := s.gates[index]
		switch {
		case at == g.journal.acked, slices.ContainsFunc(s.queue, func(i *item) bool { return i.group == g.Self() && i.slice == nil && i.at == at }):
		case at.Seq < g.journal.acked.Seq:
			worst = max(worst, ancestor)
		default:
			worst = foreign
		}
	}
	return worst
}
