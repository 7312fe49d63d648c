package shard_test

import (
	"testing"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAHubsAddressesAreKeptUntilTheUserGivesOthers(t *testing.T) {
	w, hub, ends := rig.Star(t, 1, 1, rig.Options{})
	phone, told := ends[0].Node, []string{"new.example:9735"}
	x := w.Connect(hub, phone)
	tell := func() {
		x.From(hub).Inject(&lnwire.Addresses{Addrs: told})
		w.Run()
	}
	tell()
	rig.Equal(w, "learned from a peer that is not dialled", len(phone.Learned), 0)

	given := &op.Connect{Peer: hub.ID, Addrs: []string{"old.example:9735"}}
	rig.Ask[op.Done](phone, given)
	tell()
	rig.Equal(w, "learned", phone.Learned[hub.ID], told)

	clear(phone.Learned)
	phone.Crash()
	w.Run()
	rig.Equal(w, "after a restart", phone.Learned[hub.ID], told)
	rig.Equal(w, "the machine that served it", phone.Recalled, rig.Machine)

	clear(phone.Learned)
	rig.Ask[op.Done](phone, &op.Disconnect{Peer: hub.ID})
	rig.Ask[op.Done](phone, given)
	rig.Equal(w, "after a sleep", phone.Learned[hub.ID], told)

	rig.Ask[op.Done](phone, &op.Connect{Peer: hub.ID, Addrs: []string{"other.example:9735"}})
	rig.Equal(w, "after other addresses", len(phone.Learned[hub.ID]), 0)
}
