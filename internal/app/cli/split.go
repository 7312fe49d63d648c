package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/move"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) clusterSplitCommand() *cobra.Command {
	c := a.moveCommand(command("split SHARD", "Move half of a shard's peers to a new shard"), func(arg string) (*pb.SplitShardRequest, error) {
		shard, err := shardNumber("SHARD", arg)
		return &pb.SplitShardRequest{Shard: shard}, err
	})
	c.Long = c.Short + ".\n\nThe shard serves while its rows are copied. Then the moved peers reconnect once. A cluster also splits shards\n" +
		"by itself, when machines are added and when a shard stays busy."
	return c
}

func (a *app) clusterIsolateCommand() *cobra.Command {
	c := a.moveCommand(command("isolate NODE_ID", "Move a busy peer to a shard of its own"), func(arg string) (*pb.SplitShardRequest, error) {
		return &pb.SplitShardRequest{NodeId: arg}, nil
	})
	c.Long = c.Short + ".\n\nAny other peers of the same slot go with it, which is one in 65,536."
	return c
}

func (a *app) moveCommand(c *cobra.Command, parse func(arg string) (*pb.SplitShardRequest, error)) *cobra.Command {
	wait := waitFlag(c)
	return a.keyed(remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.SplitShardResponse, error) {
			request, err := parse(strings.TrimSpace(args[0]))
			if err != nil {
				return nil, err
			}
			request.IdempotencyKey = a.key
			begun, err := node.SplitShard(ctx, request)
			if err == nil && *wait {
				begun.Move, err = awaitMove(ctx, node, begun.Move)
			}
			return begun, err
		},
		func(p *page, r *pb.SplitShardResponse) { showMoves(p, []*pb.Move{r.Move}, "") }))
}

func (a *app) clusterMergeCommand() *cobra.Command {
	c := command("merge SHARD INTO", "Move all of a shard's peers to another shard")
	c.Long = c.Short + ".\n\nThe peers of both reconnect once. The emptied shard stays, with its old events and totals."
	wait := waitFlag(c)
	return a.keyed(remote(a, c,
		func(ctx context.Context, node api.Client, args []string) (*pb.MergeShardsResponse, error) {
			shard, err := shardNumber("SHARD", args[0])
			into, intoErr := shardNumber("INTO", args[1])
			if err := cmp.Or(err, intoErr); err != nil {
				return nil, err
			}
			begun, err := node.MergeShards(ctx, &pb.MergeShardsRequest{IdempotencyKey: a.key, Shard: shard, Into: into})
			if err == nil && *wait {
				begun.Move, err = awaitMove(ctx, node, begun.Move)
			}
			return begun, err
		},
		func(p *page, r *pb.MergeShardsResponse) { showMoves(p, []*pb.Move{r.Move}, "") }))
}

func shardNumber(name, arg string) (*int32, error) {
	shard, err := strconv.ParseUint(strings.TrimSpace(arg), 10, 31)
	if err != nil {
		return nil, op.BadField(name, "must be a shard's number, as in spliced cluster status --all")
	}
	return new(int32(shard)), nil
}

func waitFlag(c *cobra.Command) *bool {
	return c.Flags().Bool("wait", false, "wait, up to --timeout, until the move has ended")
}

func awaitMove(ctx context.Context, node api.Client, m *pb.Move) (*pb.Move, error) {
	for m.EndedAt == nil {
		time.Sleep(100 * time.Millisecond)
		list, err := node.ListMoves(ctx, &pb.ListMovesRequest{})
		if err != nil {
			return nil, op.Errorf(op.NoAnswer, "move %d was still %s, and goes on; see spliced cluster moves", m.Id, m.Phase)
		}
		i := slices.IndexFunc(list.Moves, func(listed *pb.Move) bool { return listed.Id == m.Id })
		if i < 0 {
			return nil, op.Errorf(op.NoAnswer, "move %d is no longer listed; see spliced cluster status --all", m.Id)
		}
		m = list.Moves[i]
	}
	if m.Phase == move.Cancelled.String() {
		return nil, op.Errorf(op.Rejected, "move %d was given up: %s", m.Id, m.CancelReason)
	}
	return m, nil
}

func (a *app) clusterMovesCommand() *cobra.Command {
	return remote(a, command("moves", "List the splits and merges that are under way, and the last that have ended"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.ListMovesResponse, error) {
			return node.ListMoves(ctx, &pb.ListMovesRequest{})
		},
		func(p *page, r *pb.ListMovesResponse) { showMoves(p, r.Moves, "No shard has been split.") })
}

func (a *app) clusterCancelCommand() *cobra.Command {
	return remote(a, command("cancel MOVE", "Give up a move that is still copying"),
		func(ctx context.Context, node api.Client, args []string) (*pb.CancelMoveResponse, error) {
			id, err := strconv.ParseUint(strings.TrimSpace(args[0]), 10, 64)
			if err != nil {
				return nil, op.BadField("MOVE", "must be a move's number, as in spliced cluster moves")
			}
			return node.CancelMove(ctx, &pb.CancelMoveRequest{Id: id})
		},
		func(p *page, r *pb.CancelMoveResponse) { showMoves(p, []*pb.Move{r.Move}, "") })
}

func showMoves(p *page, moves []*pb.Move, none string) {
	table(p, moves, none, []any{"MOVE", "FROM", "TO", "SLOTS", "PHASE", "BYTES COPIED", "WHY"}, func(m *pb.Move) []any {
		why := m.Why
		if m.CancelReason != "" {
			why += "; " + m.CancelReason
		}
		return []any{strconv.FormatUint(m.Id, 10), fmt.Sprint("shard ", m.FromShard), fmt.Sprint("shard ", m.ToShard), m.Slots, m.Phase, m.CopiedBytes, why}
	})
}
