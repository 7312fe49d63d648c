package channel

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/recovery"
)

// Summary is all that a shard needs to know of a channel that it has evicted from memory. Such a channel is open and
// offline, and has nothing under way.
type Summary struct {
	Alias ln.ShortID
	ID    ln.ChannelID
	// Fundings are as AppendFundings lists them.
	Fundings []wire.OutPoint
	// Height and ConfirmedAt are those of its Due.
	Height, ConfirmedAt int32
	// Local, Spendable and Receivable are from its last View. The last two depend on the feerate estimate of that time.
	Local, Spendable, Receivable ln.Msat
	// Epoch and Rollbacks are its Guard's.
	Epoch     uint64
	Rollbacks uint32
	Idleness  Idleness
}

// Walk implements codec.Flat. A new leader reads every Summary of its shard.
func (s *Summary) Walk(w *codec.Walker) {
	codec.Number(w, &s.Alias)
	w.Array(s.ID[:])
	codec.List(w, &s.Fundings, func(o *wire.OutPoint, w *codec.Walker) {
		w.Array(o.Hash[:])
		codec.Number(w, &o.Index)
	})
	codec.Number(w, &s.Height)
	codec.Number(w, &s.ConfirmedAt)
	codec.Number(w, &s.Local)
	codec.Number(w, &s.Spendable)
	codec.Number(w, &s.Receivable)
	codec.Number(w, &s.Epoch)
	codec.Number(w, &s.Rollbacks)
	s.Idleness.Walk(w)
}

// Guard returns what Restart would make of the channel's Guard, as far as RolledBack and MayHaveForked go.
func (s *Summary) Guard(t *recovery.Trust) recovery.Guard {
	g := recovery.Guard{Epoch: s.Epoch, Rollbacks: s.Rollbacks}
	g.Load(t)
	return g
}

// Summarize takes a channel that has been advanced and saved, and returns false if it must stay in memory.
func Summarize(c *Channel) (s Summary, evictable bool) {
	due := c.Due()
	if !due.Idle() || !due.Time.IsZero() || c.session != nil || len(c.events) > 0 || !c.Guard.MayRevoke() || c.dispute.recent(c) {
		return s, false
	}
	v := c.View()
	if v.Alarm != "" { // it must be counted, and may end with time
		return s, false
	}
	return Summary{
		Alias: c.Alias, ID: c.ID, Fundings: c.AppendFundings(nil), Height: due.Height, ConfirmedAt: due.ConfirmedAt,
		Local: v.Local, Spendable: v.Spendable, Receivable: v.Receivable, Epoch: c.Guard.Epoch, Rollbacks: c.Guard.Rollbacks,
		Idleness: c.Activity.Idleness,
	}, true
}

// Suspend returns the little that an evictable channel knows and has not stored.
func Suspend(c *Channel) recovery.Memo { return recovery.Remember(&c.Guard, &c.Doubts) }

// Resume takes the place of Restart for a channel that the same leader has evicted.
func Resume(c *Channel, m recovery.Memo) { m.Recall(&c.Guard, &c.Doubts, c.env.Trust) }
