package tower_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/keeper/tower/towertest"
)

func TestACommitmentThatIsMinedBeforeItsChannelEnrolsIsPunished(t *testing.T) {
	b, c := newBare(t, token.Terms{Uses: 1}), towertest.New(1)
	cheat := c.Commitment(3, c.Delayed(3, 20_000), someHTLC())
	second := &wire.MsgTx{TxIn: []*wire.TxIn{{PreviousOutPoint: outputsOf(cheat, 1)[0]}}, TxOut: []*wire.TxOut{c.Delayed(3, 50_000)}}
	b.mineAfter(1, cheat)
	b.mineAfter(1, second)
	b.Tower = tower.Open(b.Config, b.At())
	report := b.update(c, 10)
	require.Len(t, report.Sightings, 1)
	require.EqualValues(t, 101, report.Since)
	b.mineAfter(chain.RecheckDepth)
	require.Equal(t, append(outputsOf(second, 0), outputsOf(cheat, 0)...), b.due(), "it is a stray no longer")
}

func TestStraysGoForAgeOrForRoomAndLaterChannelsAreTold(t *testing.T) {
	b, stranger := newBare(t, token.Terms{Uses: 3}), towertest.New(0)
	early := b.update(towertest.New(1), 1).Since
	rows := len(b.rows)
	b.mineAfter(1, stranger.Commitment(1, someHTLC()))
	b.mineAfter(chain.RecheckDepth)
	require.Len(t, b.rows, rows)
	require.EqualValues(t, 102, b.update(towertest.New(2), 1).Since)

	large := stranger.Commitment(2)
	for range tower.MaxStrayOutputs / 2 {
		large.AddTxOut(someHTLC())
	}
	b.mineAfter(1, large)
	b.mineAfter(1, stranger.Commitment(3, large.TxOut...))
	require.Equal(t, b.At().Height, b.update(towertest.New(3), 1).Since)
	require.Equal(t, early, b.update(towertest.New(1), 1).Since)
}

func TestATowerThatKeptNoStraysGoesOnFromItsBlockAndAdoptsThePast(t *testing.T) {
	b, known, late := newBare(t, token.Terms{Uses: 2}), towertest.New(1), towertest.New(2)
	b.update(known, 10)
	seen, missed := known.Commitment(3, known.Delayed(3, 20_000)), late.Commitment(3, late.Delayed(3, 30_000))
	b.mineAfter(50, seen)
	var progress map[int]any
	require.NoError(t, cbor.Unmarshal(b.rows.Get([]byte("p")), &progress))
	delete(progress, 4)
	old, err := cbor.Marshal(progress)
	require.NoError(t, err)
	b.rows.Put([]byte("p"), old)

	b.Tower = tower.Open(b.Config, chain.Cursor{Height: 200})
	require.EqualValues(t, 150, b.At().Height)
	require.EqualValues(t, 151, b.update(late, 10).Since)
	past := tower.NewPast(20)
	past.Connect(chain.NewBlock(30, &wire.MsgBlock{Transactions: []*wire.MsgTx{missed}}))
	require.False(t, b.Adopt(past))
	past.Connect(chain.NewBlock(150, &wire.MsgBlock{Transactions: []*wire.MsgTx{seen}}))
	require.True(t, b.Adopt(past))

	b.Tower = tower.Open(b.Config, b.At())
	require.False(t, b.LacksPast())
	require.Equal(t, append(outputsOf(missed, 0), outputsOf(seen, 0)...), b.due())
	require.Len(t, b.events, 2, "one breach each")
	require.EqualValues(t, 20, b.update(late, 10).Since)
}

func TestAChannelIsDroppedOnlyAfterAYearByBothTheBlocksAndTheClock(t *testing.T) {
	for _, tc := range []struct {
		blocks int32
		days   int
		kept   bool
	}{{pastAYear, 1, true}, {1, 400, true}, {pastAYear, 366, false}} {
		b, c := newBare(t, token.Terms{Uses: 1}), towertest.New(1)
		b.update(c, 10)
		b.now = b.now.AddDate(0, 0, tc.days)
		b.mineAfter(tc.blocks)
		require.Equal(t, tc.kept, b.Enrolled(c.Caller), "%+v", tc)
	}
}
