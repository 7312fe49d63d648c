package commitments

import (
	"encoding/binary"
	"maps"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/migrate"
)

// downgrade replaces the node's records with those that format 4 had for the same state, which held
// every update, signed or not.
func (n *node) downgrade() {
	n.save()
	old := n.store.records
	onions := map[*HTLC][]byte{}
	for _, h := range n.htlcs {
		onions[h] = h.StoredOnion(func(key []byte) []byte { return old[string(key)] }, nil)
	}
	maps.DeleteFunc(old, func(key string, _ []byte) bool { return key != "o" && key != "s" })
	old["s"] = codec.Marshal(&sigsRecord{list: n.sigs})

	round := numbers(nil, uint64(n.ours), uint64(n.Folded().Theirs), uint64(n.rate), uint64(len(n.fees)))
	for _, fee := range n.fees {
		round = numbers(round, fee.seq, uint64(fee.rate))
	}
	round = numbers(round, n.next.own, n.next.peer, n.nextIDs.own, n.nextIDs.peer,
		n.held.number, n.held.cut.own, n.held.cut.peer, n.acked.number, n.acked.cut.own, n.acked.cut.peer, bit(n.AwaitsRevocation()))
	if n.AwaitsRevocation() {
		round = numbers(round, n.latest.number, n.latest.cut.own, n.latest.cut.peer)
	}
	old["r"], old["p"] = numbers(round, bit(n.revokedLast)), codec.Marshal(&n.remote)
	for i, slot := range n.revocations.Slots {
		old[string([]byte{'v', byte(i)})] = append(numbers(nil, slot.Number), slot.Secret[:]...)
	}
	for _, h := range n.htlcs {
		r := append(numbers(nil, bit(h.Incoming), h.ID, uint64(h.Amount)), h.Hash[:]...)
		r = append(numbers(r, uint64(h.Expiry), h.addSeq, h.since, uint64(len(h.Origin))), h.Origin...)
		r = append(numbers(r, uint64(len(onions[h]))), onions[h]...)
		r = numbers(r, bit(h.Preimage != nil))
		if h.Preimage != nil {
			r = append(r, h.Preimage[:]...)
		}
		r = numbers(r, bit(h.Outcome() != nil))
		if h.Outcome() != nil {
			r = numbers(append(r, codec.Marshal(h.Outcome())...), bit(h.RemovalSent()), h.removeSeq)
		}
		old[string(binary.BigEndian.AppendUint64([]byte{'h', byte(bit(h.Incoming))}, h.ID))] = r
	}
}

// migrate gives the records a channel to belong to, and migrates them.
func (n *node) migrate() {
	const prefix = "can.alias"
	store := grouptest.Store{prefix + "b": codec.Marshal(map[string]bool{"Opener": n.terms.Opener})}
	for key, value := range n.store.records {
		store[prefix+key] = value
	}
	if err := migrate.Finish(store); err != nil {
		panic(err)
	}
	clear(n.store.records)
	store.Scan([]byte(prefix), append([]byte(prefix), progressKind), func(key, value []byte) bool {
		n.store.records.Put(key[len(prefix):], value)
		return true
	})
}

func numbers(record []byte, list ...uint64) []byte {
	for _, n := range list {
		record = binary.AppendUvarint(record, n)
	}
	return record
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}
