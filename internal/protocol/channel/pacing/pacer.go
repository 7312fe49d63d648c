// Package pacing saves signatures and socket writes by holding back what nobody is waiting for. It affects only when
// a message is sent, never what is signed.
package pacing

import (
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// Host is what a Pacer asks of its channel.
type Host interface {
	base.Host
	// Draining reports whether quiescence or a close waits for the updates in flight.
	Draining() bool
	// SpliceDue reports whether a splice is requested or has candidates.
	SpliceDue() bool
	Limits() *risk.Policy
}

// Pacer decides when a channel signs, and when a preimage may wait for the next write. Nothing of it is stored.
type Pacer struct {
	traffic traffic
	rounds  rounds

	host    Host
	node    *base.Node
	commits *commitments.State
}

// NewPacer returns that of one channel.
func NewPacer(host Host, p base.Parts) Pacer {
	return Pacer{host: host, node: p.Node, commits: p.Commits}
}

// BeginSession forgets the last connection.
func (p *Pacer) BeginSession() { p.traffic, p.rounds = traffic{}, rounds{} }

// NoteHTLC follows each new HTLC, in either direction.
func (p *Pacer) NoteHTLC() { p.traffic.note(p.node.Now) }

// NoteBusy follows a payment that was refused as busy.
func (p *Pacer) NoteBusy() { p.traffic.pressed = true }

// BeginRound comes before each new signature of ours.
func (p *Pacer) BeginRound() { p.rounds.began = p.node.Now }

// ReceiveLeave notes how long the peer's signature lets us hold back ours.
func (p *Pacer) ReceiveLeave(m *lnwire.CommitmentSigned) { p.traffic.got = leave{m.Patient, m.Stays} }

// ReceiveHurry takes that leave back.
func (p *Pacer) ReceiveHurry() { p.traffic.got = leave{} }
