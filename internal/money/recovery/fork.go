package recovery

import (
	"iter"

	"harborlane.example/spliced/internal/base/ln"
)

// After a restore that goes unnoticed, the peer can hold back a close that the lost state has signed, pay us, and then
// publish it. To know which payments such a close lacks, a channel notes where it stood at each start.

// Fork is where a channel stood when it was loaded or woken. A lost state may have gone on from there.
type Fork struct {
	// Number is that of the peer's commitment, and HTLC the id of its next offer.
	Number uint64  `cbor:"1,keyasint"`
	HTLC   uint64  `cbor:"2,keyasint"`
	Ours   ln.Msat `cbor:"3,keyasint"`
	// run is as given to Start.
	run int
}

// Start takes the channel's place at a start or a wake, which run counts. It returns the Fork that this
// replaces, if any, for the channel to keep.
func (d *Doubts) Start(here Fork, run int) (earlier *Fork) {
	if last := d.Started; last != nil && last.HTLC == here.HTLC && last.Ours == here.Ours {
		last.run = run // which spares a write
		return nil
	}
	here.run = run
	earlier, d.Started = d.Started, &here
	return earlier
}

// Slept reports whether the node has been suspended since the last Start. That counts as another, since the
// process may have been resumed from a snapshot of its memory.
func (d *Doubts) Slept(run int) bool { return d.Started != nil && d.Started.run != run }

// Unbacked says which payments to us a close lacks: those since Surely, and perhaps those since Perhaps. Either may be nil.
type Unbacked struct {
	Surely  *Fork `cbor:"1,keyasint"`
	Perhaps *Fork `cbor:"2,keyasint"`
}

// UnsignedClose describes a cooperative close that this state has not signed.
type UnsignedClose struct {
	// Pays reports whether it has an output for that balance of ours. Only the lost state knew its address.
	Pays func(ln.Msat) bool
	// Balance is ours now, and Since the number of the first commitment on the funding that it spends.
	Balance ln.Msat
	Since   uint64
	// Earlier lists the Forks that Start has returned since then, in order.
	Earlier iter.Seq[*Fork]
}

// UnbackedBy judges such a close. It lacks what came since the last start. A sign of a copy may be that of a move,
// with the real restore later, so what came since then is only in doubt.
func (d *Doubts) UnbackedBy(c UnsignedClose) Unbacked {
	u := Unbacked{Surely: d.Started}
	if d.Copied != nil && d.Copied.Number >= c.Since && (c.Pays(d.Copied.Ours) || !c.Pays(c.Balance)) {
		u.Perhaps = d.Copied
	}
	if d.Started == nil || c.Pays(d.Started.Ours) {
		return u
	}
	// A snapshot may have been restored at the first start whose balance it pays. But a lost state may also have spent just what came since.
	for start := range c.Earlier {
		if !c.Pays(start.Ours) {
			continue
		}
		if u.Perhaps == nil || start.HTLC < u.Perhaps.HTLC {
			u.Perhaps = start
		}
		break
	}
	return u
}
