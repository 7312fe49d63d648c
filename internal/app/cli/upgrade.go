package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/node"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) clusterFinalizeCommand() *cobra.Command {
	c := remote(a, command("finalize", "End a rolling upgrade; the earlier release can then no longer run"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.FinalizeUpgradeResponse, error) {
			return node.FinalizeUpgrade(ctx, &pb.FinalizeUpgradeRequest{})
		},
		func(p *page, r *pb.FinalizeUpgradeResponse) {
			p.row(fmt.Sprintf("The cluster is at format %d, and so is all its stored data.", r.Format))
		})
	c.Long = c.Short + ".\n\nEvery machine must be running the new release. The command waits, up to --timeout, while the stored data\n" +
		"is rewritten. The hub serves meanwhile, and finishes whether or not you wait. It is safe to repeat."
	return c
}

var upgradeAdvice = map[node.UpgradeStage]string{
	node.MixedReleases: " Some machines know a newer one. Upgrade the others, or take those back.",
	node.Unfinalized:   " Every machine knows a newer one. When you no longer need a way back, run `spliced cluster finalize`.",
	node.Migrating:     " Its older data is being rewritten.",
}

// showVersions lists the machines' releases only if they differ.
func showVersions(p *page, cluster *pb.GetClusterResponse) {
	needed := slices.DeleteFunc(slices.Clone(cluster.Machines), func(m *pb.Machine) bool { return m.Drained && m.Holds == 0 })
	p.gap()
	p.row(fmt.Sprintf("The cluster is at format %d.%s", cluster.Format, upgradeAdvice[node.UpgradeStage(cluster.Upgrade)]))
	if slices.ContainsFunc(needed, func(m *pb.Machine) bool {
		return m.Release != needed[0].Release || m.NewestFormat != needed[0].NewestFormat
	}) {
		table(p, needed, "", []any{"MACHINE", "RELEASE", "NEWEST FORMAT"}, func(m *pb.Machine) []any {
			return []any{m.Index, cmp.Or(m.Release, "not heard"), m.NewestFormat}
		})
	} else if len(needed) > 0 {
		p.row(fmt.Sprintf("Every machine runs release %s.", needed[0].Release))
	}
}
