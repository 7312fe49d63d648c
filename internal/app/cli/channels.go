package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) connectCommand() *cobra.Command {
	c := command("connect NODE_ID@HOST:PORT", "Connect to a peer, and stay connected across restarts")
	c.Long = c.Short + ". Give the addresses of several machines with commas between them."
	noWait := c.Flags().Bool("no-wait", false, "do not wait for the connection to come up")
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.ConnectPeerResponse, error) {
			id, addrs, ok := strings.Cut(args[0], "@")
			if !ok {
				return nil, op.Errorf(op.Invalid, "%q is not NODE_ID@HOST:PORT", args[0])
			}
			return node.ConnectPeer(ctx, &pb.ConnectPeerRequest{NodeId: id, Addresses: strings.Split(addrs, ","), Wait: !*noWait})
		},
		func(p *page, _ *pb.ConnectPeerResponse) {
			if *noWait {
				p.row("Dialling.")
			} else {
				p.row("Connected.")
			}
		})
}

func (a *app) disconnectCommand() *cobra.Command {
	return remote(a, command("disconnect NODE_ID", "Close the connection to a peer, and stop dialling it"),
		func(ctx context.Context, node api.Client, args []string) (*pb.DisconnectPeerResponse, error) {
			return node.DisconnectPeer(ctx, &pb.DisconnectPeerRequest{NodeId: args[0]})
		},
		func(p *page, _ *pb.DisconnectPeerResponse) { p.row("Disconnected.") })
}

func (a *app) peersCommand() *cobra.Command {
	return remote(a, command("peers", "List peers"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.ListPeersResponse, error) {
			request := &pb.ListPeersRequest{}
			return allPages(ctx, node.ListPeers, request, &request.PageToken)
		},
		func(p *page, r *pb.ListPeersResponse) {
			table(p, r.Peers, "No peers.", []any{"NODE ID", "CONNECTED", "CHANNELS", "ADDRESSES"}, func(peer *pb.Peer) []any {
				return []any{peer.NodeId, peer.Connected, peer.Channels, peer.Addresses}
			})
			named := slices.DeleteFunc(slices.Clone(r.Peers), func(peer *pb.Peer) bool { return peer.RiskSat == 0 })
			table(p, named, "", []any{"NAMED PEER", "ROUTING", "RISK"}, func(peer *pb.Peer) []any {
				return []any{peer.NodeId, peer.Routing, sat(peer.RiskSat)}
			})
		})
}

func (a *app) openCommand() *cobra.Command {
	c := a.keyed(command("open NODE_ID AMOUNT...", "Open channels to connected peers, all in one transaction. The AMOUNT of a single one may be all"))
	c.Example = "  spliced open $ALICE 1000000sat\n  spliced open $ALICE 0.01btc $BOB 0.02btc --push 50000sat"
	push := c.Flags().String("push", "", "an `amount` of each channel to give to its peer")
	rate, limit := addFeeRate(c), addChainFeeLimit(c)
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.OpenChannelsResponse, error) {
			if len(args)%2 != 0 {
				return nil, op.Errorf(op.Invalid, "each NODE_ID needs an AMOUNT after it")
			}
			var parse amounts
			request := &pb.OpenChannelsRequest{IdempotencyKey: a.key, FeeRateSatPerVbyte: *rate, FeeLimitSat: parse.sat("--fee-limit", parse.limit(*limit))}
			for ; len(args) > 0; args = args[2:] {
				capacity, all := parse.satOrAll("AMOUNT", args[1])
				request.All = request.All || all
				request.Channels = append(request.Channels, &pb.NewChannel{NodeId: args[0], CapacitySat: capacity, PushMsat: parse.msat("--push", *push)})
			}
			return send(ctx, parse, node.OpenChannels, request)
		},
		func(p *page, r *pb.OpenChannelsResponse) {
			p.field("Transaction", r.Txid)
			p.field("Fee", sat(r.FeeSat))
			for _, alias := range r.Channels {
				p.field("Channel", alias)
			}
			p.field("Warning", r.Warning)
		})
}

func allChannels(ctx context.Context, node api.Client, peer string) (*pb.ListChannelsResponse, error) {
	request := &pb.ListChannelsRequest{NodeId: peer}
	return allPages(ctx, node.ListChannels, request, &request.PageToken)
}

func (a *app) channelsCommand() *cobra.Command {
	c := command("channels", "List channels, with their candidates and alarms")
	request := &pb.ListChannelsRequest{}
	c.Flags().StringVar(&request.NodeId, "peer", "", "only those with this `node-id`")
	addIdleFlag(c, &request.IdleSince, "only open ones with no settled payment or splice for this `long`, such as 30d")
	minLocal := c.Flags().String("min-local", "", "only open ones in which this node has at least this `amount`")
	activity := c.Flags().Bool("activity", false, "show each channel's age, last visit, volume and fees, as --idle does")
	return remote(a, c,
		func(ctx context.Context, node api.Client, _ []string) (*pb.ListChannelsResponse, error) {
			var parse amounts
			request.MinLocalMsat = parse.msat("--min-local", *minLocal)
			return send(ctx, parse, func(ctx context.Context, r *pb.ListChannelsRequest) (*pb.ListChannelsResponse, error) {
				return allPages(ctx, node.ListChannels, r, &r.PageToken)
			}, request)
		},
		func(p *page, r *pb.ListChannelsResponse) {
			if *activity || request.IdleSince != nil {
				showActivities(p, r.Channels)
				return
			}
			heading := []any{"CHANNEL", "PEER", "STATUS", "CAPACITY", "LOCAL", "SPENDABLE", "RECEIVABLE", "PENDING"}
			table(p, r.Channels, "No channels.", heading, func(c *pb.Channel) []any {
				return []any{c.Alias, short(c.NodeId), channelState(c), sat(c.CapacitySat), msat(c.LocalMsat),
					msat(c.SpendableMsat), msat(c.ReceivableMsat), change(c.PendingSat)}
			})
			showCandidates(p, r.Channels...)
			warded := slices.DeleteFunc(slices.Clone(r.Channels), func(c *pb.Channel) bool { return guardState(c) == "" })
			table(p, warded, "", []any{"CHANNEL", "WATCHTOWER"}, func(c *pb.Channel) []any { return []any{c.Alias, guardState(c)} })
			alarmed := slices.DeleteFunc(slices.Clone(r.Channels), func(c *pb.Channel) bool { return c.Alarm == "" })
			table(p, alarmed, "", []any{"CHANNEL", "ALARM"}, func(c *pb.Channel) []any { return []any{c.Alias, c.Alarm} })
		})
}

func channelState(c *pb.Channel) string {
	state := api.StatusName(c.Status)
	switch {
	case c.Paused:
		return state + ", paused"
	case !c.Online && c.Status < pb.ChannelStatus_CHANNEL_STATUS_FORCE_CLOSING:
		return state + ", offline"
	}
	return state
}

// guardState is empty on a node with no tower.
func guardState(c *pb.Channel) string {
	return map[pb.GuardStatus]string{
		pb.GuardStatus_GUARD_STATUS_AWAITS_PEER:   "not guarded: the peer's commitments have no branch for a tower",
		pb.GuardStatus_GUARD_STATUS_AWAITS_SPLICE: "not guarded until the next splice locks",
		pb.GuardStatus_GUARD_STATUS_AWAITS_TOWER:  "waiting for the tower",
		pb.GuardStatus_GUARD_STATUS_GUARDED:       "guarded",
	}[c.Guard]
}

func showCandidates(p *page, channels ...*pb.Channel) {
	var rows [][]any
	for _, channel := range channels {
		for _, c := range channel.Candidates {
			var settlement any = "none"
			if c.SettlementId != 0 {
				settlement = c.SettlementId
			}
			rows = append(rows, []any{channel.Alias, c.FundingOutpoint, candidateState(c), c.Confirmations,
				sat(c.CapacitySat), change(c.LocalChangeSat), settlement})
		}
	}
	heading := []any{"CHANNEL", "CANDIDATE", "STATUS", "CONFIRMATIONS", "CAPACITY", "OUR CHANGE", "SETTLEMENT"}
	table(p, rows, "", heading, func(row []any) []any { return row })
}

func candidateState(c *pb.Candidate) string {
	switch {
	case c.Dead:
		return "dead"
	case c.Abandoned:
		return "abandoned"
	case c.LockSent || c.LockReceived:
		return "locking"
	case c.Signed:
		return "signed"
	}
	return "unsigned"
}

func (a *app) channelCommand() *cobra.Command {
	return remote(a, command("channel CHANNEL", "Show one channel in full"),
		func(ctx context.Context, node api.Client, args []string) (*pb.GetChannelResponse, error) {
			return node.GetChannel(ctx, &pb.GetChannelRequest{Channel: args[0]})
		}, showChannel)
}

func showChannel[A interface{ GetChannel() *pb.Channel }](p *page, answer A) {
	c := answer.GetChannel()
	p.field("Channel", c.Alias)
	p.field("Channel id", c.ChannelId)
	p.field("Peer", c.NodeId)
	p.field("Status", channelState(c))
	p.field("Watchtower", guardState(c))
	p.field("Opened by us", c.Opener)
	p.field("Funding", c.FundingOutpoint)
	p.field("Capacity", sat(c.CapacitySat))
	p.field("Local", msat(c.LocalMsat))
	p.field("Remote", msat(c.RemoteMsat))
	p.field("In flight", msat(c.InFlightMsat))
	p.field("Spendable", msat(c.SpendableMsat))
	p.field("Receivable", msat(c.ReceivableMsat))
	p.field("Pending", change(c.PendingSat))
	if c.QueuedSat != 0 {
		p.field("Queued", change(c.QueuedSat))
	}
	if c.NextSettlementAt != nil {
		p.field("Next settlement", c.NextSettlementAt)
	}
	showActivity(p, c)
	showRouting(p, c.Routing)
	p.field("Closing transaction", c.ClosingTxid)
	p.field("Close reason", c.CloseReason)
	if c.RecoveringSat > 0 {
		p.field("Recovering", sat(c.RecoveringSat))
	}
	if c.Unconfirmed {
		p.field("Funding is", "unconfirmed, and taken on trust")
	}
	if c.OwedMsat != 0 {
		p.field("Opening fee owed", msat(c.OwedMsat))
	}
	p.field("Alarm", c.Alarm)
	showCandidates(p, c)
}

func (a *app) closeCommand() *cobra.Command {
	c := command("close CHANNEL [ADDRESS]", "Begin to close a channel, to the wallet or to an address")
	force := c.Flags().Bool("force", false, "publish our commitment without the peer; it costs more, and our money waits out a delay")
	risk := c.Flags().Bool("accept-risk", false, "with --force, publish even if this disk may be a stale backup; if the commitment is revoked, the peer takes the whole channel")
	return remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.CloseChannelResponse, error) {
			return node.CloseChannel(ctx, &pb.CloseChannelRequest{Channel: args[0], Address: optional(args[1:]), Force: *force, AcceptRisk: *risk})
		}, showChannel)
}
