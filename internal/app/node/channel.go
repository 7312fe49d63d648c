package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/refusal"
)

// Connect keeps a connection to a peer, across restarts too.
func (n *Node) Connect(ctx context.Context, r *op.Connect) error {
	if err := cmp.Or(n.checkPeer("node_id", r.Peer), checkAddrs(r.Addrs)); err != nil {
		return err
	}
	_, err := call[op.Done](ctx, n, n.shardOf(r.Peer[:]), r)
	return err
}

// Disconnect closes the connection to a peer and stops dialling it.
func (n *Node) Disconnect(ctx context.Context, r *op.Disconnect) error {
	if err := n.checkPeer("node_id", r.Peer); err != nil {
		return err
	}
	_, err := call[op.Done](ctx, n, n.shardOf(r.Peer[:]), r)
	return err
}

// SetForeground says whether the node is sure to be told before it stops.
func (n *Node) SetForeground(ctx context.Context, r *op.SetForeground) error {
	if n.cfg.Coordinator && !r.Foreground {
		return op.BadField("foreground", "must be true on a hub, which has no background")
	}
	_, err := callShards[op.Done](ctx, n, r)
	return err
}

// Open funds channels to connected peers with one transaction.
func (n *Node) Open(ctx context.Context, request *op.Open) (*op.Opened, error) {
	return n.open(ctx, request, false)
}

// OpenScoped is Open for another token than the admin's, with a key that is shared.
func (n *Node) OpenScoped(ctx context.Context, request *op.Open) (*op.Opened, error) {
	return n.open(ctx, request, true)
}

func (n *Node) open(ctx context.Context, request *op.Open, scoped bool) (*op.Opened, error) {
	r, arrived := *request, n.arrival(ctx)
	if err := cmp.Or(n.checkNewChannels(r.Channels, r.All), checkAmount("fee_limit_sat", r.FeeLimit, 0), settleFeeRate(&r.FeeRate, false)); err != nil {
		return nil, err
	}
	r.FeeLimit = 0 // A retry may bring another.
	if err := n.bindOpen(ctx, &r, scoped); err != nil {
		return nil, err
	}
	r.FeeLimit = request.FeeLimit
	return callKeyed[op.Opened](ctx, n, arrived, group.Control, &r, nil)
}

func (n *Node) checkNewChannels(channels []op.NewChannel, all bool) error {
	if all {
		if len(channels) != 1 || channels[0].Capacity != 0 {
			return op.BadField("all", "needs exactly one channel, with no capacity_sat")
		}
		return cmp.Or(n.checkPeer("channels[0].node_id", channels[0].Peer), checkAmount("channels[0].push_msat", channels[0].Push, 0))
	}
	if len(channels) == 0 || len(channels) > MaxOpen {
		return op.BadField("channels", "must hold 1 to %d channels", MaxOpen)
	}
	var total ln.Sat
	for i, c := range channels {
		at := fmt.Sprintf("channels[%d].", i)
		err := cmp.Or(n.checkPeer(at+"node_id", c.Peer), checkAmount(at+"capacity_sat", c.Capacity, 1),
			checkAmount(at+"push_msat", c.Push, 0))
		if err != nil {
			return err
		}
		if c.Push > c.Capacity.Msat() {
			return op.BadField(at+"push_msat", "is more than the capacity")
		}
		total += c.Capacity
	}
	return checkAmount("channels", total, 1)
}

// CloseChannel starts to close a channel.
func (n *Node) CloseChannel(ctx context.Context, r *op.Close) (*op.Channel, error) {
	if r.AcceptRisk && !r.Force {
		return nil, op.BadField("accept_risk", "applies only to a forced close")
	}
	if err := n.checkClosingScript(r); err != nil {
		return nil, err
	}
	return callChannel[op.Channel](ctx, n, r.Channel, r)
}

func (n *Node) checkClosingScript(r *op.Close) error {
	switch {
	case r.Script == nil:
		return nil
	case r.Force:
		return op.BadField("address", "applies only to a cooperative close; a force-close pays the wallet")
	case !txscript.IsWitnessProgram(r.Script):
		return op.BadField("address", "must be a segwit address")
	case n.cfg.Coordinator:
		return &op.Error{Code: op.Unsupported, Field: "address", Message: "a hub closes to its own wallet"}
	}
	return n.checkAllowed(r.Script)
}

// ListChannels lists matching channels in order of alias, asking only shards that can hold one.
func (n *Node) ListChannels(ctx context.Context, r *op.ListChannels) ([]op.Channel, error) {
	if r.Limit < 0 {
		return nil, op.BadField("limit", "must not be negative")
	}
	switch {
	case r.Alias != 0:
		shard, ok := n.slots().OwnerOfID(r.Alias)
		if !ok {
			return nil, nil
		}
		return n.shardChannels(ctx, shard, r)
	case r.Peer != ln.NodeID{}:
		return n.shardChannels(ctx, n.shardOf(r.Peer[:]), r)
	case r.Limit > 0:
		return onOneMap(ctx, n, func(m *slot.Map) ([]op.Channel, error) { return n.channelPage(ctx, m, r) })
	}
	answers, err := callShards[op.Channels](ctx, n, r)
	if err != nil {
		return nil, err
	}
	var channels []op.Channel
	for _, a := range answers {
		channels = append(channels, a.Channels...)
	}
	slices.SortFunc(channels, byAlias)
	return channels, nil
}

func byAlias(a, b op.Channel) int { return cmp.Compare(a.Alias, b.Alias) }

// channelPage merges a few channels from each shard, and reads on only in those that the page reaches. So a page
// costs the same however many channels the node has.
func (n *Node) channelPage(ctx context.Context, m *slot.Map, r *op.ListChannels) (page []op.Channel, _ error) {
	type source struct {
		shard  group.Index
		unread []op.Channel
		more   bool
	}
	few, owners := *r, m.Owners()
	few.Limit = min(r.Limit, r.Limit/len(owners)+1)
	answers, err := callOwners[op.Channels](ctx, n, m, &few)
	if err != nil {
		return nil, err
	}
	sources := make([]*source, len(answers))
	for i, a := range answers {
		sources[i] = &source{owners[i], a.Channels, len(a.Channels) == few.Limit}
	}
	for {
		sources = slices.DeleteFunc(sources, func(s *source) bool { return len(s.unread) == 0 })
		if len(sources) == 0 || len(page) == r.Limit {
			return page, nil
		}
		s := slices.MinFunc(sources, func(a, b *source) int { return cmp.Compare(a.unread[0].Alias, b.unread[0].Alias) })
		page, s.unread = append(page, s.unread[0]), s.unread[1:]
		if len(s.unread) == 0 && s.more && len(page) < r.Limit {
			rest := *r
			rest.After, rest.Limit = page[len(page)-1].Alias, r.Limit-len(page)
			s.unread, err = n.shardChannels(ctx, s.shard, n.scoped(m, s.shard, &rest))
			if err != nil {
				return nil, err
			}
			s.more = len(s.unread) == rest.Limit
		}
	}
}

func (n *Node) shardChannels(ctx context.Context, shard group.Index, request op.Request) ([]op.Channel, error) {
	answer, err := call[op.Channels](ctx, n, shard, request)
	if err != nil {
		return nil, err
	}
	return answer.Channels, nil
}

// Channel returns the channel with the given alias.
func (n *Node) Channel(ctx context.Context, alias ln.ShortID) (*op.Channel, error) {
	if _, err := n.shardOfAlias(alias); err != nil {
		return nil, err
	}
	return n.oneChannel(ctx, &op.ListChannels{Alias: alias}, alias)
}

// ChannelByID returns the channel that both ends know by the given id.
func (n *Node) ChannelByID(ctx context.Context, id ln.ChannelID) (*op.Channel, error) {
	if id == (ln.ChannelID{}) {
		return nil, noChannel(id.String())
	}
	c, err := n.oneChannel(ctx, &op.ListChannels{ID: id}, id)
	if failure, ok := errors.AsType[*op.Error](err); ok && failure.Code.Retryable() {
		// The call that names the channel may be a repeat of one that has moved money.
		return nil, refusal.Unheard(failure)
	}
	return c, err
}

// UnlessForgotten takes the failure to find a channel for a splice. A node that has been restored may have had the channel, and made the splice.
func (n *Node) UnlessForgotten(ctx context.Context, missing error) error {
	if !hasCode(missing, op.NotFound) {
		return missing
	}
	switch shards, err := callShards[op.Recovery](ctx, n, &op.GetRecovery{}); {
	case err != nil:
		return err
	case slices.ContainsFunc(shards, func(r *op.Recovery) bool { return r.Halted || r.Forgetful }):
		return op.ErrChannelForgotten
	}
	return missing
}

func (n *Node) oneChannel(ctx context.Context, r *op.ListChannels, name fmt.Stringer) (*op.Channel, error) {
	channels, err := n.ListChannels(ctx, r)
	// The opener chooses the funding output, so a stranger can claim any id. But its channel can never be used, or funded.
	channels = preferring(channels, func(c op.Channel) bool { return c.Opener || c.Status == op.ChannelOpen || c.LocalNumber > 0 })
	channels = preferring(channels, func(c op.Channel) bool { return !c.Unproven })
	switch {
	case err != nil:
		return nil, err
	case len(channels) == 0:
		return nil, noChannel(name.String())
	case len(channels) > 1:
		return nil, &op.Error{Code: op.Conflict, Field: "channel", Message: "several channels have this id; give an alias"}
	}
	return &channels[0], nil
}

// preferring keeps only the better channels, if there are any.
func preferring(channels []op.Channel, better func(op.Channel) bool) []op.Channel {
	if !slices.ContainsFunc(channels, better) {
		return channels
	}
	return slices.DeleteFunc(channels, func(c op.Channel) bool { return !better(c) })
}

// ReadCommitments returns a channel's signed commitments, for audits. Publishing one after the
// channel has moved on forfeits it.
func (n *Node) ReadCommitments(ctx context.Context, r *op.ReadCommitments) (*op.Commitments, error) {
	return callChannel[op.Commitments](ctx, n, r.Channel, r)
}
