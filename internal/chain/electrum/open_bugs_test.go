package electrum

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/simchain"
)

// Its server cannot look up an outpoint, gives neither list of any script that the spend pays, and meters its clients.
func TestOpenBugAFloodOfTheFundingsScriptHidesItsSpend(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFlooded()
		w.behind(refusingUnspent)
		w.overrule(independent, asElectrumX)
		require.NoError(w, w.sim.Submit(spend(funding, 0, 90_000)))
		w.mine(1)
		w.start()
		f.read(time.Minute)
		require.NotEmpty(w, w.sight().ChainUnsynced)
		openbugs.Expect(w.T, "light-1", len(f.query.Read.Txs) > 0, "an honest server shows a close", w.sight().Reason)
	})
}

// Anybody may sweep an anchor, and the list of unspent outputs then lacks its commitment.
func TestOpenBugASweptAnchorIsNoMark(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFlooded()
		w.overrule(independent, asElectrumX)
		w.cheatAndSweep(funding)
		w.start()
		f.read(time.Minute)
		require.NotEmpty(w, w.sight().ChainUnsynced)
		openbugs.Expect(w.T, "sifter-3", len(f.query.Read.Txs) > 0, "a server that lists unspent outputs shows a close", w.sight().Reason)
	})
}

// Somebody else publishes it, and no server can look up an outpoint.
func TestOpenBugASpendFromABusyAddressIsNotFound(t *testing.T) {
	inWorld(t, func(w *world) {
		f, coins := w.watchBusyAddress()
		w.start()
		f.read(time.Minute)
		sweep := sweepOf(w, coins[0])
		require.NoError(w, w.sim.Submit(sweep))
		w.mine(1)
		f.read(time.Minute)
		require.NotEmpty(w, w.sight().Omission)
		openbugs.Expect(w.T, "servers-7", len(f.query.Read.Txs) > len(coins), "a spend with no change is found", w.sight().Omission)
	})
}

func TestOpenBugANewlyFastClockBlindsARunUntilItsFirstBlock(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cfg.MaxTipAge = 3 * time.Hour
		time.Sleep(4 * time.Hour)
		w.sim.Mine(time.Now().Add(-4 * time.Hour))
		w.start()
		openbugs.Expect(w.T, "servers-16", w.sight().ChainUnsynced == "", "a phone whose clock is fast sees from its start", w.sight().Reason)
	})
}

func TestOpenBugALiarsEstimateStandsWhileTheHonestServerIsOff(t *testing.T) {
	inWorld(t, func(w *world) {
		w.sim.SetFeeRate(ln.SatPerVByte(60))
		w.cfg.Servers[hubs].Independent = true
		w.link(hubs, func(c net.Conn) net.Conn { return replacing{c, ":0.0006", ":0.0001"} })
		w.down[independent].Store(true)
		w.start()
		defer w.stop()
		time.Sleep(silence)
		sight := w.sight()
		openbugs.Expect(w.T, "signal-4", sight.Waking || sight.Guessing || sight.Caveats.Unquoted || sight.Dearest >= ln.SatPerVByte(60), "no payment is judged by a liar's estimate alone", sight)
	})
}

func TestOpenBugServersThatAllHideACloseAreBelieved(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		require.NoError(w, w.sim.Submit(spend(funding, 0, 90_000)))
		w.mine(1)
		w.fronts[independent].Tell(simchain.Hide)
		w.fronts[hubs].Tell(simchain.Hide)
		w.start()
		f.read(time.Minute)
		openbugs.Expect(w.T, "unlisted-10", len(f.query.Read.Txs) > 0 || w.sight().ChainUnsynced != "", "a phone sees a close, or knows that it cannot")
	})
}
