package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAWithheldCommitmentIsADutyWhileThePeerMayStillAnswer(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{Alone: true})
	w.Fund([]*rig.Node{hub}, 2*rig.Coin)
	ours := w.Open(hub, 5_000_000, 1_000_000_000, phone)[0].Far
	duty := func() string {
		call := phone.ShardOf(hub.ID[:]).Call(&op.GetDuty{})
		w.Run()
		return rig.Answer[op.Duty](w, call).Open
	}
	hub.Stop()
	phone.Crash()
	ours.Call(&op.Close{Channel: ours.Alias, Force: true})
	w.Advance(time.Second)
	rig.Equal(w, "transactions in the mempool", len(w.Chain.Mempool()), 0)
	w.Must(duty() != "", "the app is kept")
	w.Advance(15 * time.Second)
	rig.Equal(w, "the duty", duty(), "")
}
