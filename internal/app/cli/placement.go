package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// safeReplicas is the default outside regtest, where there are enough machines.
const safeReplicas = 4

// noZone stands for a machine that has none.
const noZone = "-"

// place gives a new node's machines their zones and their count of replicas. It refuses a layout that could never be met.
func (p *plan) place(cluster *config.Cluster, public bool) error {
	switch {
	case p.machines == 1 && p.zones != nil:
		return op.BadField("--zone", "is only for several --machines")
	case p.replicas != 0 && (p.replicas < config.MinMachines || p.replicas > min(p.machines, config.MaxReplicas)):
		return op.BadField("--replicas", "must be from %d to %d, and no more than --machines", config.MinMachines, config.MaxReplicas)
	case p.zones != nil && len(p.zones) != p.machines:
		return op.BadField("--zone", "has %d zones for %d machines; name each machine's", len(p.zones), p.machines)
	}
	placement := balance.Placement{Replicas: p.replicas}
	for i, given := range p.zones {
		zone := strings.TrimSpace(given)
		if zone == "" {
			return op.BadField("--zone", "is empty for machine %d", i)
		}
		if err := replica.CheckZone("--zone", zone); err != nil {
			return err
		}
		cluster.Machines[i].Zone, placement.Zones = zone, append(placement.Zones, zone)
	}
	several := slices.ContainsFunc(placement.Zones, func(zone string) bool { return zone != placement.Zones[0] })
	fits := func(wish balance.Placement) bool {
		return !several || wish.Capacity(p.machines, func(int) bool { return false }) >= wish.Wanted()
	}
	// With three replicas, a restart beside a dead machine can stop the hub while deadlines run.
	if safer := (balance.Placement{Replicas: safeReplicas, Zones: placement.Zones}); p.replicas == 0 && public && p.machines >= safeReplicas && fits(safer) {
		placement = safer
	}
	cluster.Replicas = placement.Replicas
	if !fits(placement) {
		return op.BadField("--zone", "would give one zone a majority of a group's %d replicas; spread the machines over three zones", placement.Wanted())
	}
	return nil
}

func showPlacement(p *page, placement *pb.Placement) {
	if placement == nil {
		return
	}
	if short := placement.UnderReplicatedGroups; short > 0 {
		p.row(fmt.Sprintf("Each group should have %d replicas, and %d have fewer.", placement.Replicas, short))
	} else {
		p.row(fmt.Sprintf("Each group should have %d replicas, and none has fewer.", placement.Replicas))
	}
	if groups := placement.ZoneMajorityGroups; groups > 0 {
		p.row(fmt.Sprintf("One zone holds a majority of %d groups, which could lose confirmed records with it.", groups))
	}
	if groups := placement.ZoneDependentGroups - placement.ZoneMajorityGroups; groups > 0 {
		p.row(fmt.Sprintf("One zone holds half of %d groups, which would stop without it.", groups))
	}
}

func showReplicasMoving[R any](p *page, _ *R) {
	p.row("Replicas move while the node serves. They have moved when this returns:")
	p.gap()
	p.row("  spliced cluster status --wait")
}

func (a *app) clusterReplicasCommand() *cobra.Command {
	return remote(a, command("replicas COUNT", "Change how many machines hold each group, from 3 to 6"),
		func(ctx context.Context, node api.Client, args []string) (*pb.SetReplicasResponse, error) {
			count, err := strconv.ParseInt(strings.TrimSpace(args[0]), 10, 32)
			if err != nil {
				return nil, op.BadField("replicas", "must be a number from %d to %d", config.MinMachines, config.MaxReplicas)
			}
			return node.SetReplicas(ctx, &pb.SetReplicasRequest{Replicas: int32(count)})
		}, showReplicasMoving)
}

func (a *app) clusterZoneCommand() *cobra.Command {
	c := remote(a, command("zone NAME MACHINE...", "Put machines in a zone, which then gets no majority of any group"),
		func(ctx context.Context, node api.Client, args []string) (*pb.SetZonesResponse, error) {
			request, zone := &pb.SetZonesRequest{}, args[0]
			if zone == noZone {
				zone = ""
			}
			for _, arg := range args[1:] {
				number, err := machineNumber(arg)
				if err != nil {
					return nil, err
				}
				request.Zones = append(request.Zones, &pb.MachineZone{Machine: &number, Zone: zone})
			}
			return node.SetZones(ctx, request)
		}, showReplicasMoving)
	c.Long = c.Short + ".\n\nThe name " + noZone + " takes them out of their zones."
	c.Example = "  spliced cluster zone east 0 1"
	return c
}

func machineNumber(arg string) (int32, error) {
	number, err := strconv.ParseInt(strings.TrimSpace(arg), 10, 32)
	if err != nil {
		return 0, op.BadField("machine", "must be a number from `spliced cluster status`")
	}
	return int32(number), nil
}
