package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAChannelAcceptedWhileBlindOutlastsTheCatchUp(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{Watchful: true})
	w.Fund([]*rig.Node{hub}, rig.Coin)
	phone.Lose(rig.Dead)
	w.Mine(2100)
	w.Advance(time.Minute)
	w.Connect(hub, phone)
	w.Run()
	hub.Call(&op.Open{Key: "k", Channels: []op.NewChannel{{Peer: phone.ID, Capacity: rig.Capacity, Push: half}}})
	w.Run()
	w.Mine(3)
	phone.See()
	w.Advance(time.Minute)
	list := phone.Channels()
	w.Must(len(list) == 1 && list[0].Status == op.ChannelOpen, "the channel opens", list)
}
