package shard

import (
	"slices"

	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// maxSharers is more channels than a phone has. It bounds the work of a large node that keeps no reserve.
const maxSharers = 64

func (s *shard) sharers(of *channel.Channel) (others onchain.Sharers) {
	active := s.table.Active()
	for _, e := range active[:min(len(active), maxSharers)] {
		if e.Channel != of {
			e.Share(&others)
		}
	}
	return others
}

// allotCoins decides which close has which coin, on a node with no reserve.
func (s *shard) allotCoins() {
	if !s.shared.Unreserved() {
		return
	}
	var closing []*entry
	var parties []onchain.Party
	for _, e := range s.table.Active() {
		if party, found := channel.Party(e.Channel); found {
			closing, parties = append(closing, e), append(parties, party)
		}
	}
	if !slices.ContainsFunc(closing, func(e *entry) bool { return e.isTouched }) {
		return
	}
	handovers, woken := onchain.Allot(parties)
	for _, i := range woken {
		s.table.Touch(closing[i])
	}
	for _, h := range handovers {
		s.tell(&letters.ReleaseCoins{Channel: closing[h.From].Alias, Claims: true, Only: []wallet.Returned{{Coin: h.Coin}}, Heir: closing[h.To].Alias})
	}
}
