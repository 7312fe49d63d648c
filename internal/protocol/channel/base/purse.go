package base

import (
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Purse is what the wallet, which lives in another group, has given the channel.
type Purse struct {
	// Ticket names the answer that we are waiting for, if any.
	Ticket uint64        `cbor:"1,keyasint"`
	Coins  []wallet.Coin `cbor:"2,keyasint"`
	// Parents holds the transaction behind each coin, if the splice is a standard one.
	Parents [][]byte `cbor:"3,keyasint"`
	// Script takes change, a splice-out or our side of a close.
	Script  []byte `cbor:"4,keyasint"`
	Refusal string `cbor:"5,keyasint"`
	Passing bool   `cbor:"6,keyasint,omitzero"`
	// Roll is the settlement that was asked to pay for a hub's splice-in.
	Roll uint64 `cbor:"7,keyasint,omitzero"`
}

// Ask asks the wallet for what the purse lacks, unless an answer is due already.
func (p *Purse) Ask(host Host, need wallet.Need) {
	if p.Ticket == 0 {
		p.Ticket = host.Serial()
		host.Raise(&events.NeedCoins{Ticket: p.Ticket, Need: need, Script: p.Script == nil})
	}
}

// Take takes the wallet's answer. A stale one was followed by our ReleaseCoins, so it holds nothing.
func (p *Purse) Take(g *letters.Grant) {
	if g.Ticket != p.Ticket {
		return
	}
	p.Ticket, p.Refusal, p.Passing = 0, g.Refusal, g.Passing
	p.Coins, p.Parents = append(p.Coins, g.Coins...), append(p.Parents, g.Parents...)
	if g.Script != nil {
		p.Script = g.Script
	}
}
