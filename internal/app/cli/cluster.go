package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) clusterCommand() *cobra.Command {
	return parent("cluster", "Look after the node's machines",
		a.clusterStatusCommand(), a.clusterAddCommand(), a.clusterDrainCommand(), a.clusterReplicasCommand(), a.clusterZoneCommand(),
		a.clusterSplitCommand(), a.clusterIsolateCommand(), a.clusterMergeCommand(), a.clusterMovesCommand(), a.clusterCancelCommand(),
		a.clusterFinalizeCommand(), a.clusterOverrideCommand())
}

func (a *app) clusterStatusCommand() *cobra.Command {
	var all, wait bool
	c := remote(a, command("status", "Show the machines, and the groups that need attention"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.GetClusterResponse, error) {
			if wait {
				return awaitSettled(ctx, node)
			}
			return node.GetCluster(ctx, &pb.GetClusterRequest{})
		},
		func(p *page, cluster *pb.GetClusterResponse) { showCluster(p, cluster, all) })
	c.Flags().BoolVar(&all, "all", false, "list every group")
	c.Flags().BoolVar(&wait, "wait", false, "wait, up to --timeout, until nothing is moving or missing and a machine may be stopped")
	return c
}

// awaitSettled also waits for a machine that has only just been started.
func awaitSettled(ctx context.Context, node api.Client) (*pb.GetClusterResponse, error) {
	var why error
	for {
		cluster, err := node.GetCluster(ctx, &pb.GetClusterRequest{})
		switch {
		case err == nil && cluster.Unsettled == "":
			return cluster, nil
		case err == nil:
			why = op.Errorf(op.Busy, "not settled yet: %s", cluster.Unsettled)
		case !api.Detail(err).GetRetryable():
			return nil, err
		case ctx.Err() == nil || why == nil:
			why = err
		}
		select {
		case <-time.After(200 * time.Millisecond):
		case <-ctx.Done():
			return nil, why
		}
	}
}

func showCluster(p *page, cluster *pb.GetClusterResponse, all bool) {
	led := 0
	var shown []*pb.Group
	for _, g := range cluster.Groups {
		if g.Leader != nil {
			led++
		}
		if all || g.Leader == nil || g.Waiting != "" {
			shown = append(shown, g)
		}
	}
	p.row(fmt.Sprintf("As machine %d sees it, %d of %d groups have a leader.", cluster.Machine, led, len(cluster.Groups)))
	if cluster.Unsettled != "" {
		p.row(fmt.Sprintf("Not settled: %s.", cluster.Unsettled))
	}
	showPlacement(p, cluster.Placement)
	table(p, cluster.Machines, "", []any{"MACHINE", "STATE", "REACHABLE", "HOLDS", "LEADS", "ADDRESS", "MESH", "ZONE"}, func(m *pb.Machine) []any {
		return []any{m.Index, machineState(m), m.Reachable, m.Holds, m.Leads, m.Address, m.MeshAddress, cmp.Or(m.Zone, noZone)}
	})
	for _, m := range cluster.Machines {
		if groups := sidelinedIn(cluster.Groups, m.Index); groups > 0 {
			p.gap()
			p.row(fmt.Sprintf("Machine %d is sidelined in %d of its %d groups, whose other machines can restart without it.", m.Index, groups, m.Holds))
		}
	}
	showVersions(p, cluster)
	unfit := slices.DeleteFunc(slices.Clone(cluster.Machines), func(m *pb.Machine) bool { return m.Unfit == "" })
	table(p, unfit, "", []any{"MACHINE", "UNFIT TO LEAD"}, func(m *pb.Machine) []any { return []any{m.Index, m.Unfit} })
	slower := slices.DeleteFunc(slices.Clone(cluster.Machines), func(m *pb.Machine) bool { return m.HandicapPercent == 0 })
	table(p, slower, "", []any{"MACHINE", "SLOW", "SHARE OF LEADS", "WHY"}, func(m *pb.Machine) []any {
		return []any{m.Index, m.Slow, fmt.Sprintf("%d%%", 100-m.HandicapPercent), m.HandicapReason}
	})
	showMoves(p, cluster.Moves, "")
	table(p, shown, "", []any{"GROUP", "LEADER", "MACHINES", "BEHIND", "ROLE HERE", "TERM", "APPLIED", "SLOTS", "WAITING"}, func(g *pb.Group) []any {
		var leader any = "none"
		if g.Leader != nil {
			leader = *g.Leader
		}
		return []any{g.Name, leader, machineList(g.Machines), machineList(g.Behind), g.Role, g.Term, g.AppliedIndex, g.Slots, g.Waiting}
	})
}

func sidelinedIn(groups []*pb.Group, machine int32) (n int) {
	for _, g := range groups {
		if g.Sidelined != nil && *g.Sidelined == machine {
			n++
		}
	}
	return n
}

func machineList(machines []int32) string { return strings.Trim(fmt.Sprint(machines), "[]") }

func machineState(m *pb.Machine) string {
	switch {
	case !m.Drained:
		return "active"
	case m.Holds > 0:
		return "draining"
	}
	return "drained"
}

// joiner is what cluster add was asked for.
type joiner struct {
	dir config.Dir
	config.Machine
	api      string
	tlsHosts []string
	// founders has the directories that were made for a hub of one machine.
	founders []config.Dir
}

func (a *app) clusterAddCommand() *cobra.Command {
	var j joiner
	c := remote(a, command("add NEW_DIR", "List a new machine, and make the directory that it runs from"),
		func(ctx context.Context, node api.Client, args []string) (*pb.AddMachineResponse, error) {
			j.dir = config.Dir(args[0])
			return a.addMachine(ctx, node, &j)
		},
		func(p *page, r *pb.AddMachineResponse) {
			if j.founders != nil {
				showFounders(p, j.founders)
				return
			}
			p.row(fmt.Sprintf("Made machine %d. Its directory holds the node's seed. Move it to that machine, and start it:", r.Machine))
			p.gap()
			p.row("  spliced run --dir " + string(j.dir))
		})
	c.Long = c.Short + ".\n\nIt takes its share of the groups once it runs. With both addresses of a machine that is lost,\n" +
		"the directory is for a new one in that machine's place.\n\n" + loneHubHelp
	c.Example = "  spliced cluster add hub/machine3 --mesh 10.0.0.4:9935 --listen 10.0.0.4:9735 --dir hub/machine0"
	c.Flags().StringVar(&j.Mesh, "mesh", "", "its `address` for the other machines")
	c.Flags().StringVar(&j.Peer, "listen", "", "its `address` for peers")
	c.Flags().StringVar(&j.Zone, "zone", "", "its `zone`, if the other machines have them")
	c.Flags().StringVar(&j.api, "api", "", fmt.Sprintf("its API's `address` (default 127.0.0.1, at port %d plus its number)", firstAPIPort))
	c.Flags().StringSliceVar(&j.tlsHosts, "tls-host", nil, "another `host` for its certificate, besides the DNS names in this machine's")
	return c
}

// addMachine checks all that it can before the node gives out a number.
func (a *app) addMachine(ctx context.Context, node api.Client, j *joiner) (*pb.AddMachineResponse, error) {
	j.Mesh, j.Peer, j.api = strings.TrimSpace(j.Mesh), strings.TrimSpace(j.Peer), strings.TrimSpace(j.api)
	here, err := a.dir()
	if err != nil {
		return nil, err
	}
	cfg, cfgErr := here.Config()
	seed, seedErr := here.Unlock(a.seedPassword(ctx))
	tokens, tokenErr := here.AdminTokens()
	if err := cmp.Or(j.dir.CheckUnused(), cfgErr, seedErr, tokenErr); err != nil {
		return nil, err
	}
	names, err := here.TLSNames(cfg.API)
	if err := cmp.Or(err, checkTLSHosts(j.tlsHosts)); err != nil {
		return nil, err
	}
	j.tlsHosts = append(j.tlsHosts, names...)
	secrets := config.Secrets{Seed: seed, Password: a.password, Token: tokens[0], OldTokens: tokens[1:]}
	if cfg.Role == config.Hub && len(cfg.Cluster.Machines) == 0 {
		return j.extendLoneHub(ctx, node, here, secrets)
	}
	if err := j.Check("--mesh", "--listen"); err != nil {
		return nil, err
	}
	if j.api != "" {
		trial := *cfg
		trial.API = config.Secured(j.api, false)
		if trial.Check() != nil {
			return nil, op.BadField("--api", "must be an address, as HOST:PORT")
		}
	}
	added, err := node.AddMachine(ctx, &pb.AddMachineRequest{MeshAddress: j.Mesh, Address: j.Peer, Zone: j.Zone})
	if err != nil {
		return nil, err
	}
	cluster := config.Cluster{Self: int(added.Machine), Founders: int(added.Founders)}
	if added.Replicas > config.MinMachines {
		cluster.Replicas = int(added.Replicas)
	}
	for _, m := range added.Machines {
		cluster.Machines = append(cluster.Machines, config.Machine{Mesh: m.MeshAddress, Peer: m.Address, Zone: m.Zone})
	}
	if cfg, err = cfg.Joining(cluster, cmp.Or(j.api, loopback(firstAPIPort+cluster.Self))); err != nil {
		return nil, err
	}
	return added, j.dir.Join(cfg, secrets, j.tlsHosts)
}

func (a *app) clusterDrainCommand() *cobra.Command {
	var abandon bool
	c := remote(a, command("drain MACHINE", "Move all that a machine holds to the others, for good; it may be dead"),
		func(ctx context.Context, node api.Client, args []string) (*pb.DrainMachineResponse, error) {
			number, err := machineNumber(args[0])
			if err != nil {
				return nil, err
			}
			return node.DrainMachine(ctx, &pb.DrainMachineRequest{Machine: &number, AbandonForwards: abandon})
		},
		func(p *page, r *pb.DrainMachineResponse) {
			p.row(fmt.Sprintf("Machine %d is %s, and holds %d groups. It may be switched off when this returns:",
				r.Machine.GetIndex(), machineState(r.Machine), r.Machine.GetHolds()))
			p.gap()
			p.row("  spliced cluster status --wait")
		})
	c.Flags().BoolVar(&abandon, "abandon-forwards", false, "stop waiting for its history of forwards, and lose what only it has")
	return c
}

func (a *app) clusterOverrideCommand() *cobra.Command {
	var current bool
	c := remote(a, command("override", "Let this machine go on without one that is gone for good"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.OverrideRestartResponse, error) {
			return node.OverrideRestart(ctx, &pb.OverrideRestartRequest{ThisDiskIsCurrent: current})
		},
		func(p *page, r *pb.OverrideRestartResponse) {
			p.field("Groups that were waiting", r.Groups)
			if r.Groups > 0 {
				p.field("New keys", awaitedRetries)
			}
		})
	c.Flags().BoolVar(&current, "this-disk-is-current", false, "confirm that this disk, or another that answers, has every confirmed record")
	return c
}
