package node

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
)

var other = keys.NewRing(keys.Seed{2})

// groups stands in for a Host: it records each request, and answers as its script says.
type groups struct {
	receiving op.Receiving
	mu        sync.Mutex
	to        []group.Index
	asked     []any
	script    func(to group.Index, request any) any
	// check, if set, may answer first.
	check func(to group.Index, request any) any
}

func (g *groups) Call(ctx context.Context, id replica.GroupID, request any) (any, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.check != nil {
		if wrong := g.check(id.Index, request); wrong != nil {
			return wrong, nil
		}
	}
	request = op.Unscoped(request)
	if keyed, ok := request.(*op.Keyed); ok {
		request = keyed.Request
	}
	g.to, g.asked = append(g.to, id.Index), append(g.asked, request)
	switch request.(type) {
	case *op.BindKey:
		return &op.Bound{}, nil
	case *op.Pay:
		return &op.Payment{}, nil
	case *op.GetReceiving:
		return &g.receiving, nil
	case *op.Withdraw:
		return &op.Withdrawn{}, nil
	}
	return g.script(id.Index, request), nil
}

func scripted(seed byte, shards int, script func(group.Index, any) any) (*Node, *groups) {
	g := &groups{script: script}
	return &Node{cfg: Config{Shards: shards, Params: &chaincfg.RegressionNetParams}, ring: keys.NewRing(keys.Seed{seed}), host: g}, g
}

func TestAMissingKeyIsMadeUpAndAGivenOneIsBound(t *testing.T) {
	n, g := scripted(1, 8, nil)
	withdraw := func(key string, amount ln.Sat) {
		request := &op.Withdraw{Key: key, Script: bolt3.KeyOutput(other.NodeID()), Amount: amount, FeeRate: ln.SatPerVByte(1)}
		before := *request
		_, err := n.Withdraw(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, before, *request)
	}
	withdraw("", 1000)
	withdraw("", 1000)
	first, second := g.asked[0].(*op.Withdraw), g.asked[1].(*op.Withdraw)
	require.NotEmpty(t, first.Key)
	require.NotEqual(t, first.Key, second.Key)
	require.Equal(t, ln.MinFeeRate, first.FeeRate)

	withdraw("k", 1000)
	withdraw("k", 1000)
	withdraw("k", 1001)
	require.Equal(t, []group.Index{n.shardOf([]byte("k")), group.Control}, g.to[2:4])
	require.Equal(t, g.asked[2], g.asked[4])
	require.NotEqual(t, g.asked[2].(*op.BindKey).Digest, g.asked[6].(*op.BindKey).Digest)
}

// threeEach gives every even shard three channels. The first is from format 6, and so sorts before all the newer ones.
func threeEach(to group.Index, request any) any {
	r, answer, shard := request.(*op.ListChannels), &op.Channels{}, int(to-group.Shard(0))
	for i := range 3 * (1 - shard%2) {
		c := op.Channel{Alias: ln.ShardAlias(shard, uint64(i)), ID: ln.ChannelID{1, byte(shard), byte(i)}}
		if i > 0 {
			c.Alias = slot.Layout(7).Shard(shard).First.Alias(uint64(i))
		}
		if c.Alias > r.After && (r.ID == ln.ChannelID{} || r.ID == c.ID) && (r.Limit == 0 || len(answer.Channels) < r.Limit) {
			answer.Channels = append(answer.Channels, c)
		}
	}
	return answer
}

func TestPagesAddUpToTheWholeListing(t *testing.T) {
	n, g := scripted(1, 7, threeEach)
	all, err := n.ListChannels(t.Context(), &op.ListChannels{})
	require.NoError(t, err)
	require.Len(t, all, 12)
	for limit := 1; limit <= 13; limit++ {
		var paged []op.Channel
		for r := (op.ListChannels{Limit: limit}); len(paged) < len(all); r.After = paged[len(paged)-1].Alias {
			page, err := n.ListChannels(t.Context(), &r)
			require.NoError(t, err)
			require.Len(t, page, min(limit, len(all)-len(paged)))
			paged = append(paged, page...)
		}
		require.Equal(t, all, paged)
	}

	g.to = nil
	_, err = n.ListChannels(t.Context(), &op.ListChannels{After: all[6].Alias, Limit: 2})
	require.NoError(t, err)
	require.Equal(t, []group.Index{group.Shard(2)}, g.to[7:], "only the shard that the page reaches is read on")

	found, err := n.ChannelByID(t.Context(), all[7].ID)
	require.NoError(t, err)
	require.Equal(t, all[7].Alias, found.Alias)
	_, err = n.ChannelByID(t.Context(), ln.ChannelID{})
	require.True(t, hasCode(err, op.NotFound), "a zero id must not match every channel")
}

func TestOneFailedShardFailsAListing(t *testing.T) {
	n, _ := scripted(1, 7, func(to group.Index, request any) any {
		if to == group.Shard(5) {
			return op.Errorf(op.Busy, "overloaded")
		} else if to == group.Control {
			return &op.Wallet{}
		}
		return &op.Totals{}
	})
	_, err := n.Balance(t.Context())
	require.True(t, hasCode(err, op.Busy))
}

func TestBalanceKeepsPendingApart(t *testing.T) {
	var b Balance
	for _, c := range []op.Channel{
		{Status: op.ChannelOpen, Local: 10, Spendable: 7, Pending: 100, InFlight: 1},
		{Status: op.ChannelOpen, Local: 20, Spendable: 5, Pending: -30, Receivable: 4},
		{Status: op.ChannelOpening, Local: 40, Spendable: 40},
		{Status: op.ChannelForceClosing, Local: 80, Spendable: 80, InFlight: 2, Recovering: 7},
		{Status: op.ChannelClosed, Local: 160, InFlight: 4},
	} {
		var shard op.Totals
		shard.Count(&c)
		b.Add(&shard)
	}
	require.Equal(t, op.Totals{
		Local: 30, Spendable: 12, Receivable: 4, LargestSpendable: 7, LargestReceivable: 4, InFlight: 3, PendingIn: 100, PendingOut: 30, Opening: 40, Closing: 7080,
	}, b.Totals)
}

func TestCancelNamesTheRequestThatItMeans(t *testing.T) {
	made := []op.Splice{{Key: "old", Status: op.SpliceCancelled}, {Key: "new", Status: op.SpliceQueued}}
	n, _ := scripted(1, 1, func(_ group.Index, request any) any {
		if r, ok := request.(*op.CancelSplice); ok {
			return &op.Splice{Key: r.Key}
		}
		return &op.Splices{Splices: made}
	})
	for given, want := range map[string]string{"": "new", "old": "old"} {
		cancelled, err := n.CancelSplice(t.Context(), &op.CancelSplice{Channel: ln.ShardAlias(0, 1), Key: given})
		require.NoError(t, err)
		require.Equal(t, want, cancelled.Key)
	}
	made = nil
	_, err := n.CancelSplice(t.Context(), &op.CancelSplice{Channel: ln.ShardAlias(0, 1)})
	require.True(t, hasCode(err, op.NotFound))
}

func TestAddressesMustBeHostAndPort(t *testing.T) {
	require.NoError(t, checkAddrs([]string{"hub.invalid:9735", "[::1]:1"}))
	for _, addr := range []string{"", "hub.invalid", ":9735", "hub.invalid:0", "hub.invalid:65536", "a\nb:1"} {
		require.ErrorContains(t, checkAddrs([]string{addr}), "addresses: ", addr)
	}
}

type datedChain struct {
	chain.Source
	lookout chain.Lookout
}

func (c *datedChain) Lookout() *chain.Lookout { return &c.lookout }

func TestARecordIsNotDatedDaysBeforeTheNewestBlock(t *testing.T) {
	n, source, tip := new(Node), new(datedChain), time.Now().AddDate(0, 0, 40)
	n.cfg.Chain = source
	source.lookout.Answered(time.Now(), chain.Report{Height: 1, Stamp: tip})
	require.Equal(t, tip, n.AuditDate())
}
