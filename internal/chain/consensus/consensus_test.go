package consensus_test

import (
	"bytes"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/lab/simchain"
)

const period = chaintest.Period

var (
	small = chaintest.Miniature(consensus.Mainnet)
	now   = time.Unix(1_800_000_000, 0)
)

// grow adds n valid headers, each gap after the last, to a chain that begins with the genesis block.
func grow(chain []wire.BlockHeader, n int, gap time.Duration) []wire.BlockHeader {
	chain = slices.Clone(chain)
	if chain == nil {
		chain = append(chain, small.GenesisBlock.Header)
	}
	for range n {
		last := chain[len(chain)-1]
		next := wire.BlockHeader{Version: 4, PrevBlock: last.BlockHash(), Timestamp: last.Timestamp.Add(gap), Bits: last.Bits}
		if len(chain)%period == 0 {
			next.Bits = small.Retarget(last.Bits, last.Timestamp.Sub(chain[len(chain)-period].Timestamp))
		}
		simchain.Solve(&next)
		chain = append(chain, next)
	}
	return chain
}

func checked(t *testing.T, chain []wire.BlockHeader, base int32) *consensus.Headers {
	first, err := small.NewHeaders(base, &chain[base])
	require.NoError(t, err)
	all, err := first.Extend(base, chain[base+1:], now)
	require.NoError(t, err)
	return all
}

func TestRetargetsAsMainnetDid(t *testing.T) {
	for name, v := range map[string]struct {
		first, last int64
		bits, want  uint32
	}{
		"block 2,016 stays at the limit": {1231006505, 1233061996, 0x1d00ffff, 0x1d00ffff},
		"block 32,256 is the first rise": {1261130161, 1262152739, 0x1d00ffff, 0x1d00d86a},
		"block 68,544 rises by only 4":   {1279008237, 1279297671, 0x1c05a3f4, 0x1c0168fd},
		"a slow period falls by only 4":  {0, 100_000_000, 0x1c010000, 0x1c040000},
		"time may run backwards":         {100, 0, 0x1c040000, 0x1c010000},
	} {
		require.Equal(t, v.want, consensus.Mainnet.Retarget(v.bits, time.Duration(v.last-v.first)*time.Second), name)
	}
}

func TestEachRuleOfAHeaderIsChecked(t *testing.T) {
	chain := grow(nil, 2*period+5, 5*time.Minute)
	run := checked(t, chain, period)
	for _, height := range []int32{2*period - 1, 2 * period, 2*period + 1} {
		for _, flaw := range []struct {
			want  string
			spoil func(*wire.BlockHeader)
		}{
			{"does not follow", func(h *wire.BlockHeader) { h.PrevBlock[0]++ }},
			{"and must be", func(h *wire.BlockHeader) { h.Bits++ }},
			{"and must be", func(h *wire.BlockHeader) { h.Bits-- }},
			{"median", func(h *wire.BlockHeader) { h.Timestamp = chain[height-6].Timestamp }},
			{"", func(h *wire.BlockHeader) { h.Timestamp = chain[height-6].Timestamp.Add(time.Second) }},
			{"in the future", func(h *wire.BlockHeader) { h.Timestamp = now.Add(2*time.Hour + time.Second) }},
			{"", func(h *wire.BlockHeader) { h.Timestamp = now.Add(2 * time.Hour) }},
		} {
			header := chain[height]
			flaw.spoil(&header)
			simchain.Solve(&header)
			if _, err := run.Extend(height-1, []wire.BlockHeader{header}, now); flaw.want == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, flaw.want)
			}
		}
		unworked := chain[height]
		for hash := unworked.BlockHash(); hash[31] != 0xff; hash = unworked.BlockHash() {
			unworked.Nonce++
		}
		_, err := run.Extend(height-1, []wire.BlockHeader{unworked}, now)
		require.ErrorContains(t, err, "higher than expected")
	}
	require.Equal(t, checked(t, chain, period), run, "a branch leaves its trunk alone")
}

func TestMainnetNeedsAPeriodOfCostlyHeaders(t *testing.T) {
	_, err := consensus.Mainnet.Anchor(500)
	require.ErrorContains(t, err, "may still be syncing")
	for _, tip := range []int32{450 * 2016, 451*2016 - 1} {
		anchor, err := consensus.Mainnet.Anchor(tip)
		require.NoError(t, err)
		require.EqualValues(t, 449*2016, anchor)
	}
	_, err = consensus.Mainnet.NewHeaders(449*2016, &consensus.Mainnet.GenesisBlock.Header)
	require.ErrorContains(t, err, "far too easy")
	const atMinHeight = 0x17034219
	require.EqualValues(t, 4, new(big.Int).Div(consensus.Mainnet.MaxTarget, blockchain.CompactToBig(atMinHeight)).Int64())

	_, err = consensus.Signet.NewHeaders(0, &consensus.Mainnet.GenesisBlock.Header)
	require.ErrorContains(t, err, "not the genesis block")
	_, err = consensus.Signet.NewHeaders(1, &consensus.Signet.GenesisBlock.Header)
	require.ErrorContains(t, err, "does not begin")
}

func TestEarlierHeadersMustLinkUp(t *testing.T) {
	chain := grow(nil, 2*period+5, 10*time.Minute)
	run := checked(t, chain, 2*period)
	longer, err := run.Prepend(chain[period : 2*period])
	require.NoError(t, err)
	require.Equal(t, checked(t, chain, period), longer)
	for i := range period {
		forged := slices.Clone(chain[period : 2*period])
		forged[i].MerkleRoot[0]++
		_, err := run.Prepend(forged)
		require.ErrorIs(t, err, consensus.ErrUnlinked)
	}
}

func TestWorkCountsAndNotLength(t *testing.T) {
	trunk := grow(nil, 3, 10*time.Minute)
	long, hard := checked(t, grow(trunk, period+5, time.Hour), 0), checked(t, grow(trunk, period, time.Second), 0)
	require.Greater(t, long.Height(), hard.Height())
	require.Positive(t, hard.CompareWork(long))
	require.Negative(t, long.CompareWork(hard))
	require.Negative(t, checked(t, trunk, 0).CompareWork(long))
	require.Zero(t, long.CompareWork(long))
}

// signedBlock returns a block of the lab's signet with a payment in it.
func signedBlock(t testing.TB, signet *consensus.Network) *wire.MsgBlock {
	sim := simchain.NewOn(signet, now)
	_, err := sim.Fund(wire.NewTxOut(1000, chaintest.Anyone))
	require.NoError(t, err)
	return sim.Wire(sim.Mine(now).Height)
}

// remine does what a forger without the signet's key can.
func remine(b *wire.MsgBlock) {
	b.Header.MerkleRoot = blockchain.CalcMerkleRoot(btcutil.NewBlock(b).Transactions(), false)
	simchain.Solve(&b.Header)
}

func TestASignetBlockMustBeSigned(t *testing.T) {
	signet := chaintest.Miniature(simchain.Signet)
	block := signedBlock(t, signet)
	require.NoError(t, signet.CheckBlock(block))
	require.NoError(t, consensus.Signet.CheckBlock(consensus.Signet.GenesisBlock))
	require.ErrorIs(t, chaintest.Miniature(consensus.Signet).CheckBlock(block), consensus.ErrUnsigned)

	unsign := func(b *wire.MsgBlock) {
		out := b.Transactions[0].TxOut[1]
		out.PkScript = out.PkScript[:blockchain.CoinbaseWitnessPkScriptLength]
	}
	for name, spoil := range map[string]func(*wire.MsgBlock){
		"version":     func(b *wire.MsgBlock) { b.Header.Version++ },
		"parent":      func(b *wire.MsgBlock) { b.Header.PrevBlock[0]++ },
		"time":        func(b *wire.MsgBlock) { b.Header.Timestamp = now.Add(time.Minute) },
		"transaction": func(b *wire.MsgBlock) { b.Transactions[0].TxOut[0].Value-- },
		"no solution": unsign,
	} {
		forged := block.Copy()
		spoil(forged)
		remine(forged)
		require.ErrorIs(t, signet.CheckBlock(forged), consensus.ErrUnsigned, name)
	}

	open, err := consensus.CustomSignet([]byte{txscript.OP_TRUE})
	require.NoError(t, err)
	unsign(block)
	remine(block)
	require.NoError(t, chaintest.Miniature(open).CheckBlock(block), "a trivial challenge needs no solution")
}

func TestOnlyABlockFromBeforeSegwitMayLackTheWitnessThatItCommitsTo(t *testing.T) {
	network := chaintest.Miniature(consensus.Mainnet)
	block := simchain.NewOn(network, now).Wire(1)
	block.Transactions[0].TxIn[0].Witness = nil
	network.SegwitBy = now
	require.ErrorContains(t, network.CheckBlock(block), "witness")
	network.SegwitBy = now.Add(time.Second)
	require.NoError(t, network.CheckBlock(block))
}

func FuzzSignetSolution(f *testing.F) {
	signet := chaintest.Miniature(simchain.Signet)
	block := signedBlock(f, signet)
	script := block.Transactions[0].TxOut[1].PkScript
	commitment, push := script[:blockchain.CoinbaseWitnessPkScriptLength], script[blockchain.CoinbaseWitnessPkScriptLength:]
	for _, seed := range []string{string(push), string(push[:20]), string(push) + "\x01\x05", "\x0e" + consensus.SignetMarker + "\x00\xff\xff\xff\xff\xff\xff\xff\xff\xff"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		forged := block.Copy()
		forged.Transactions[0].TxOut[1].PkScript = slices.Concat(commitment, data)
		remine(forged)
		if signet.CheckBlock(forged) == nil {
			require.True(t, bytes.Contains(data, push[16:40]), "it passes without the signature")
		}
	})
}

func TestDatesFromTheFutureCannotLowerTheDifficulty(t *testing.T) {
	chain := grow(nil, 3*period, 5*time.Minute)
	run, clock := checked(t, chain, period), chain[len(chain)-1].Timestamp.Add(-24*time.Hour)
	extend := func(gap time.Duration) error {
		_, err := run.ExtendAhead(run.Height(), grow(chain, 3*period, gap)[len(chain):], clock)
		return err
	}
	require.NoError(t, extend(10*time.Minute))
	require.ErrorContains(t, extend(time.Hour), "in the future")
}
