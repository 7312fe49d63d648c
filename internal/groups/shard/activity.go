package shard

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
)

// seenWithin is how old a connected peer's stored visit may be before it is written for its own sake.
const seenWithin = time.Hour

// activity keeps up each channel.Activity, on a node that forwards. Its methods take channels that have been touched.
type activity struct{ *host }

// saving is shown each channel before it is saved. The peers that return after a failover cause no write.
func (s activity) saving(e *entry) {
	if !s.forwards() {
		return
	}
	a, now := &e.Activity, op.Unix(s.shared.Date())
	if a.Since == 0 {
		a.Since = now
		s.used(e)
	}
	if e.remote.link != nil && time.Duration(now-a.LastSeen)*time.Second > seenWithin && s.shared.Date().Sub(s.started) > reconnectTime {
		a.LastSeen = now
	}
}

func (s activity) seen(e *entry) {
	if s.forwards() {
		e.Activity.LastSeen = op.Unix(s.shared.Date())
	}
}

// used notes a settled payment or a locked splice.
func (s activity) used(e *entry) {
	if s.forwards() {
		e.Activity.LastUsed = op.Unix(s.shared.Date())
	}
	if e.remote.link != nil {
		s.seen(e)
	}
}

// paidOut takes the origin of a settled HTLC of ours. The fee of a trampoline payment is not divided among its parts.
func (s activity) paidOut(e *entry, origin []byte) {
	s.used(e)
	switch origin[0] {
	case htlc.OriginForward, htlc.OriginForward4:
		f, _ := htlc.ReadForward(origin)
		e.Activity.Out.Add(f.Amount, f.Fee)
	case htlc.OriginRelay:
		e.Activity.Out.Add(htlc.ReadPart(origin).Amount, 0)
	}
}

// paidIn counts a settled forward for the channel that it came by.
func (s activity) paidIn(alias ln.ShortID, amount, fee ln.Msat) {
	if e := s.table.Use(alias); e != nil {
		e.Activity.In.Add(amount, fee)
	}
}
