package channel_test

import (
	"testing"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugAPhoneWithACoinCannotSettleWhileItsCloseIsUnmined(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	paid := holdMany(w, hub, 1, 800_000)[0]
	w.Fund([]*rig.Node{hub.Far.Node}, 200_000)
	vanish(hub)
	w.Chain.SetFeeRate(hub.Far.View().CommitFeeRate + ln.SatPerVByte(5))
	hub.Far.Call(&op.Close{Channel: hub.Far.Alias, Force: true})
	w.Run()
	w.Must(len(w.Chain.Mempool()) > 0, "the close is out")
	settling(w, hub.Far, paid)
	code := settling(w, hub.Far, paid)
	openbugs.Expect(t, "sieve-5", code == "", "a phone with a coin can settle", code)
}

func TestOpenBugAPhoneWithNoCoinCannotSettleWithAnHonestHubThatIsDrained(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true, Shards: 1, AnchorReserve: 400_000}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub}, 3*rig.Coin, rig.Coin)
	w.Chain.SetFeeRate(ln.SatPerVByte(2))
	opener := w.Open(hub, 200_000, 0, phone)[0]
	paid := opener.Hold(opener.Far, opener.View().Spendable)
	w.Run()
	rig.Equal(w, "the invoice", invoiceStatus(opener.Far, paid), op.InvoiceHeld)
	moveMarket(w, 60)
	code := settling(w, opener.Far, paid)
	openbugs.Expect(t, "sieve-2", code == "", "a payment from an honest, connected hub can be settled", code)
}
