package tower_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/keeper/tower/towertest"
)

// bare is a Tower that is handed its calls and blocks.
type bare struct {
	*tower.Tower
	t      testing.TB
	rows   grouptest.Store
	token  string
	now    time.Time
	events []any
}

func newBare(t testing.TB, terms token.Terms) *bare {
	b, issuer := &bare{t: t, rows: grouptest.Store{}, now: time.Unix(2e9, 0)}, token.Issuer{Secret: curve.Scalar{1}}
	terms.Name = "test"
	var err error
	b.token, err = issuer.Issue(terms)
	require.NoError(t, err)
	raise := func(event any) { b.events = append(b.events, event) }
	b.Tower = tower.Open(tower.Config{Rows: b.rows, Tokens: issuer, Now: func() time.Time { return b.now }, Raise: raise}, chain.Cursor{Height: 100})
	return b
}

func (b *bare) update(c *towertest.Channel, revoked uint64) *tower.Report {
	report, err := b.Update(c.Caller, c.Update(b.token, revoked))
	require.NoError(b.t, err)
	return report
}

// mineAfter reads one block, as if that many had passed.
func (b *bare) mineAfter(blocks int32, txs ...*wire.MsgTx) {
	b.Connect(chain.NewBlock(b.At().Height+blocks, &wire.MsgBlock{Transactions: txs}))
}

// due returns the outputs that the tower spends once its branch has opened on all so far.
func (b *bare) due() (spent []wire.OutPoint) {
	b.mineAfter(towertest.Delay)
	for _, tx := range b.Act(ln.MinFeeRate) {
		require.Len(b.t, tx.TxIn, 1)
		spent = append(spent, tx.TxIn[0].PreviousOutPoint)
	}
	return spent
}

func outputsOf(tx *wire.MsgTx, indexes ...uint32) (all []wire.OutPoint) {
	for _, i := range indexes {
		all = append(all, wire.OutPoint{Hash: tx.TxHash(), Index: i})
	}
	return all
}

func someHTLC() *wire.TxOut { return wire.NewTxOut(50_000, bolt3.ScriptOutput([]byte("an HTLC"))) }

const pastAYear = 53_000

func TestCommitmentsMatchAtAnyNumber(t *testing.T) {
	for _, revoked := range []uint64{1, 1 << 24, 1<<24 + 5, 1<<32 + 77, tower.MaxCommitments - 1} {
		t.Run(fmt.Sprint(revoked), func(t *testing.T) {
			b, c := newBare(t, token.Terms{Uses: 1}), towertest.New(1)
			b.update(c, 1)
			b.update(c, revoked)
			first, last := c.Commitment(0, c.Delayed(0, 9000)), c.Commitment(revoked-1, c.Delayed(revoked-1, 20_000))
			b.mineAfter(1, first, last)
			require.Equal(t, append(outputsOf(last, 0), outputsOf(first, 0)...), b.due(), "the largest first")
		})
	}
}

func TestACommitmentThatIsMinedBeforeItsSecretArrivesIsReportedAndPunished(t *testing.T) {
	b, c := newBare(t, token.Terms{Uses: 1}), towertest.New(1)
	b.update(c, 10)
	cheat := c.Commitment(5000, c.Delayed(5000, 20_000))
	b.mineAfter(1, cheat, towertest.New(2).Commitment(3, someHTLC()))
	require.Empty(t, b.due())
	want := tower.Sighting{Funding: cheat.TxIn[0].PreviousOutPoint, Txs: []chain.Receipt{{Height: 101, ID: cheat.TxHash()}}, Shown: tower.ScriptMark(nil)}
	require.Equal(t, []tower.Sighting{want}, b.update(c, 6000).Sightings)
	require.Equal(t, outputsOf(cheat, 0), b.due())
}

func TestACommitmentWithNoBalanceIsWatchedForItsSecondStageAlsoPastAYear(t *testing.T) {
	b, c, idle := newBare(t, token.Terms{Uses: 2}), towertest.New(1), towertest.New(2)
	b.update(c, 10)
	b.update(idle, 10)
	cheat := c.Commitment(4, someHTLC())
	b.mineAfter(1, cheat)
	b.now = b.now.AddDate(1, 0, 2)
	b.mineAfter(pastAYear)
	require.False(t, b.Enrolled(idle.Caller))
	second := &wire.MsgTx{TxIn: []*wire.TxIn{{}, {PreviousOutPoint: outputsOf(cheat, 0)[0]}}, TxOut: []*wire.TxOut{someHTLC(), c.Delayed(4, 50_000)}}
	b.mineAfter(1, second)
	require.Equal(t, outputsOf(second, 1), b.due())

	b.mineAfter(1, b.Act(ln.MinFeeRate)...)
	b.mineAfter(chain.RecheckDepth)
	require.False(t, b.Enrolled(c.Caller))
	require.Len(t, b.rows, 2, "only the progress and the token are left")
	b.update(towertest.New(3), 0)
	b.update(towertest.New(4), 0)
}

func TestNeitherAnOlderNorAForeignUpdateErasesAnything(t *testing.T) {
	b, c, other := newBare(t, token.Terms{Uses: 1}), towertest.New(1), towertest.New(2)
	b.update(c, 1000)
	require.EqualValues(t, 1000, b.update(c, 30).Newer.Count())
	_, err := b.Update(c.Caller, other.Update(b.token, 2000))
	require.ErrorIs(t, err, link.Invalid)
	again := c.Update(b.token, 1000)
	again.Register.Terms = other.Terms
	_, err = b.Update(c.Caller, again)
	require.NoError(t, err)
	cheat := c.Commitment(999, c.Delayed(999, 20_000))
	b.mineAfter(1, cheat)
	require.Equal(t, outputsOf(cheat, 0), b.due())
}

func TestARefusalWritesNothing(t *testing.T) {
	b, c, fresh := newBare(t, token.Terms{Uses: 2}), towertest.New(1), towertest.New(2)
	b.update(c, 5)
	for want, spoil := range map[string]func(*tower.Update){
		"does not know":   func(u *tower.Update) { u.Register = nil },
		"needs a token":   func(u *tower.Update) { u.Register.Token = "" },
		"valid key":       func(u *tower.Update) { u.Register.Secret = curve.Scalar{} },
		"48 bits":         func(u *tower.Update) { u.Register.Mask = 1 << 48 },
		"segwit payout":   func(u *tower.Update) { u.Register.Payout = nil },
		"no shachain":     func(u *tower.Update) { u.Revoked.Slots = u.Revoked.Slots[1:] },
		"commitments":     func(u *tower.Update) { u.Newest = tower.MaxCommitments },
		"bytes of claims": func(u *tower.Update) { u.Claims = []tower.SealedClaims{{Box: make([]byte, tower.MaxClaimBytes)}} },
	} {
		u, before := fresh.Update(b.token, 5), maps.Clone(b.rows)
		spoil(u)
		_, err := b.Update(fresh.Caller, u)
		require.ErrorContains(t, err, want)
		require.Equal(t, before, b.rows)
	}
	b.update(fresh, 5)
	third := towertest.New(3)
	_, err := b.Update(third.Caller, third.Update(b.token, 5))
	require.ErrorIs(t, err, link.BadToken)

	for calls := 0; !errors.Is(err, link.Busy); calls++ {
		require.Less(t, calls, 400)
		_, err = b.Update(c.Caller, c.Update("", 5))
	}
	b.now = b.now.Add(time.Second)
	b.update(c, 6)
}

func TestManyRegistrationsOfOneMaskKeepEachLookalikeOnce(t *testing.T) {
	b, victim := newBare(t, token.Terms{Uses: 100}), towertest.New(0)
	for n := range 100 {
		c := towertest.New(n)
		c.Mask = victim.Mask
		b.update(c, 100)
	}
	before, cheat := len(b.rows), victim.Commitment(7, victim.Delayed(7, 20_000))
	txs := []*wire.MsgTx{cheat}
	for n := range uint64(50) {
		txs = append(txs, victim.Commitment(n, someHTLC()))
	}
	b.mineAfter(1, txs...)
	require.Len(t, b.rows, before+len(txs))
	require.Equal(t, outputsOf(cheat, 0), b.due())
}

func TestAChannelTakesAFewKilobytes(t *testing.T) {
	b := newBare(t, token.Terms{Uses: 1})
	b.update(towertest.New(1), tower.MaxCommitments-1)
	var size int
	for key, value := range b.rows {
		size += len(key) + len(value)
	}
	require.Less(t, size, 2300)
}

func TestASponsorsBudgetIsSharedByATokensChannels(t *testing.T) {
	b := newBare(t, token.Terms{Uses: 2, Budget: 75_000})
	given := map[string]ln.Sat{}
	for range 5 {
		for n := range 2 {
			c := towertest.New(n)
			for range 2 {
				u := c.Update(b.token, 1)
				u.Shortfall = 15_000
				_, err := b.Update(c.Caller, u)
				require.NoError(t, err)
			}
		}
		b.mineAfter(12)
	}
	for _, event := range b.events {
		given[event.(*tower.Sponsorship).Key] = event.(*tower.Sponsorship).Amount
	}
	var amounts []ln.Sat
	for _, amount := range given {
		amounts = append(amounts, amount)
	}
	require.ElementsMatch(t, []ln.Sat{30_000, 30_000, 15_000}, amounts)
}

func FuzzUpdate(f *testing.F) {
	c := towertest.New(1)
	commitment := c.Commitment(3, c.Delayed(3, 20_000), someHTLC())
	claim := &wire.MsgTx{TxIn: []*wire.TxIn{{PreviousOutPoint: outputsOf(commitment, 1)[0], Witness: wire.TxWitness{{1}}}}, TxOut: []*wire.TxOut{someHTLC()}}
	sample := c.Update("", 5)
	sample.Claims = []tower.SealedClaims{tower.Seal(commitment.TxHash(), []tower.Ladder{{claim, claim}})}
	encoded, err := cbor.Marshal(sample)
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		b, u := newBare(t, token.Terms{Uses: 1, Budget: 50_000}), new(tower.Update)
		if cbor.Unmarshal(data, u) != nil || u.Register == nil {
			return
		}
		u.Register.Token = b.token
		if _, err := b.Update(c.Caller, u); err == nil {
			b.mineAfter(1, commitment)
			for _, at := range b.due() {
				require.Equal(t, commitment.TxHash(), at.Hash)
			}
		}
	})
}

func TestAForkThatIsGuessedTooHighIsReadFromWhereItBegins(t *testing.T) {
	b, c := newBare(t, token.Terms{Uses: 1}), towertest.New(1)
	b.update(c, 10)
	after := func(at chain.Cursor, nonce uint32, txs ...*wire.MsgTx) *chain.Block {
		return chain.NewBlock(at.Height+1, &wire.MsgBlock{Header: wire.BlockHeader{PrevBlock: at.Hash, Nonce: nonce}, Transactions: txs})
	}
	b.Connect(after(b.At(), 1))
	fork := b.At()
	b.Connect(after(fork, 2, c.Commitment(3, c.Delayed(3, 20_000))))
	b.Connect(after(b.At(), 3))
	cheat := c.Commitment(4, c.Delayed(4, 20_000))
	first := after(fork, 4, cheat)
	b.Connect(after(first.Cursor, 5))
	require.Equal(t, fork, b.At())
	b.Connect(first)
	require.Equal(t, outputsOf(cheat, 0), b.due())
}

// anyoneCanSpend is a witness script.
var anyoneCanSpend = []byte{txscript.OP_TRUE}

func TestARegistrantsClaimsAreOfferedOnlyIfTheyFitAndDisplaceNobodys(t *testing.T) {
	b, victim := newBare(t, token.Terms{Uses: 3}), towertest.New(0)
	b.update(victim, 10)
	cheat := victim.Commitment(7, victim.Delayed(7, 20_000), wire.NewTxOut(90_000, bolt3.ScriptOutput(anyoneCanSpend)))
	for n := range 2 {
		var ladders []tower.Ladder
		for i := range uint32(100) {
			in := &wire.TxIn{PreviousOutPoint: outputsOf(cheat, i%2)[0], Witness: wire.TxWitness{anyoneCanSpend}}
			ladders = append(ladders, tower.Ladder{{TxIn: []*wire.TxIn{in}, TxOut: []*wire.TxOut{someHTLC()}, LockTime: i}})
		}
		c := towertest.New(1 + n)
		c.Mask = victim.Mask
		u := c.Update(b.token, 10)
		u.Claims = []tower.SealedClaims{tower.Seal(cheat.TxHash(), ladders)}
		_, err := b.Update(c.Caller, u)
		require.NoError(t, err)
	}
	b.mineAfter(1, cheat)
	require.Equal(t, outputsOf(cheat, 0, 1, 1), b.due(), "the penalty, and then one claim of each channel")
}

func TestAClaimThatIsDearToCheckIsNotOffered(t *testing.T) {
	b, c := newBare(t, token.Terms{Uses: 1}), towertest.New(1)
	// The branch is skipped, so the claim is valid and needs no signature here.
	script := slices.Concat([]byte{txscript.OP_FALSE, txscript.OP_IF}, bytes.Repeat([]byte{txscript.OP_CHECKSIGVERIFY}, 100), []byte{txscript.OP_ENDIF, txscript.OP_TRUE})
	lookalike := c.Commitment(3, wire.NewTxOut(90_000, bolt3.ScriptOutput(script)))
	in := &wire.TxIn{PreviousOutPoint: outputsOf(lookalike, 0)[0], Witness: wire.TxWitness{script}}
	u := c.Update(b.token, 10)
	u.Claims = []tower.SealedClaims{tower.Seal(lookalike.TxHash(), []tower.Ladder{{{TxIn: []*wire.TxIn{in}, TxOut: []*wire.TxOut{someHTLC()}}}})}
	_, err := b.Update(c.Caller, u)
	require.NoError(t, err)
	b.mineAfter(1, lookalike)
	require.Empty(t, b.due())
}

func TestAnUnpaidGiftIsRaisedAgainWhenTheBudgetIsSpent(t *testing.T) {
	b, c := newBare(t, token.Terms{Uses: 1, Budget: 30_000}), towertest.New(1)
	u := c.Update(b.token, 1)
	u.Shortfall = 15_000
	for range 2 {
		_, err := b.Update(c.Caller, u)
		require.NoError(t, err)
		b.mineAfter(100)
	}
	require.Len(t, b.events, 2)
	require.Equal(t, b.events[0], b.events[1])
}

func TestALookalikesSpendsCrowdNoCommitmentOutOfAReport(t *testing.T) {
	b, c := newBare(t, token.Terms{Uses: 1}), towertest.New(1)
	b.update(c, 10)
	lookalike, spend := c.Commitment(3), new(wire.MsgTx)
	for range tower.MaxSighted {
		lookalike.AddTxOut(someHTLC())
	}
	for i, id := uint32(0), lookalike.TxHash(); i < tower.MaxSighted; i++ {
		spend.AddTxIn(&wire.TxIn{PreviousOutPoint: wire.OutPoint{Hash: id, Index: i}})
	}
	b.mineAfter(1, lookalike, spend)
	b.mineAfter(1, c.Commitment(4, c.Delayed(4, 20_000)))
	report := b.update(c, 10)
	require.Len(t, report.Sightings, 2)
	encoded, err := cbor.Marshal(report)
	require.NoError(t, err)
	require.Less(t, len(encoded), tower.Protocol.MaxMessage)
}
