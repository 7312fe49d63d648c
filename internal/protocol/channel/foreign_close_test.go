package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOurShutdownWaitsUntilLNDHasRevokedForOurHTLCs(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeLND, true, market, 0)
	ours.Far.Out.Hold()
	ours.Hold(ours.Far, some)
	w.Advance(time.Second)
	ours.Call(&op.Close{Channel: ours.Alias})
	w.Advance(5 * time.Second)
	rig.Equal(w, "shutdowns ahead of the revocation", len(rig.Sent[*lnwire.Shutdown](ours.Out)), 0)
	ours.Far.Out.Release()
	w.Advance(time.Second)
	rig.Equal(w, "shutdowns after it", len(rig.Sent[*lnwire.Shutdown](ours.Out)), 1)
}

func TestACloseHangsUpOnLNDIfItStopsRevoking(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeLND, true, market, 0)
	ours.Out.Rewrite = func(m lnwire.Message) []lnwire.Message {
		switch m.(type) {
		case *lnwire.UpdateAddHTLC, *lnwire.CommitmentSigned:
			return nil
		}
		return []lnwire.Message{m}
	}
	ours.Hold(ours.Far, some)
	w.Advance(time.Second)
	ours.Call(&op.Close{Channel: ours.Alias})
	w.Advance(30 * time.Second)
	w.Must(ours.Wire.Up(), "it is given time")
	w.Advance(40 * time.Second)
	w.Must(len(rig.Sent[*lnwire.Warning](ours.Out)) > 0, "we hang up, so that all is sent again")
}
