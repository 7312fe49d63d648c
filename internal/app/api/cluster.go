package api

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) GetCluster(ctx context.Context, _ *pb.GetClusterRequest) (*pb.GetClusterResponse, error) {
	c := s.node.CheckedCluster(ctx)
	groups := each(c.Groups, groupView)
	for i, g := range c.Groups {
		groups[i].Slots = c.Map.Slots(g.ID.Index).String()
	}
	return &pb.GetClusterResponse{
		Machine: int32(c.Self), Machines: each(c.Machines, machineView), Groups: groups, Moves: each(c.Moves, moveView), Unsettled: c.Unsettled,
		Format: int32(c.Machines[c.Self].Version.Format), Upgrade: string(c.Upgrade()),
		Placement: placementView(&c),
	}, nil
}

func (s *service) AddMachine(ctx context.Context, r *pb.AddMachineRequest) (*pb.AddMachineResponse, error) {
	m := config.Machine{Mesh: strings.TrimSpace(r.MeshAddress), Peer: strings.TrimSpace(r.Address)}
	if err := m.Check("mesh_address", "address"); err != nil {
		return nil, err
	}
	number, err := s.node.AddMachine(ctx, m.Mesh, m.Peer, strings.TrimSpace(r.Zone))
	if err != nil {
		return nil, err
	}
	c := s.node.Cluster()
	return &pb.AddMachineResponse{Machine: int32(number), Founders: int32(c.Founders), Replicas: int32(c.Replicas), Machines: each(c.Machines, machineView)}, nil
}

func (s *service) DrainMachine(ctx context.Context, r *pb.DrainMachineRequest) (*pb.DrainMachineResponse, error) {
	if r.Machine == nil {
		return nil, op.BadField("machine", "is required")
	}
	if err := s.node.DrainMachine(ctx, int(*r.Machine)); err != nil {
		return nil, err
	}
	if r.AbandonForwards {
		if err := s.node.AbandonForwards(int(*r.Machine)); err != nil {
			return nil, err
		}
	}
	return &pb.DrainMachineResponse{Machine: machineView(&s.node.Cluster().Machines[*r.Machine])}, nil
}

func (s *service) FinalizeUpgrade(ctx context.Context, _ *pb.FinalizeUpgradeRequest) (*pb.FinalizeUpgradeResponse, error) {
	final, err := s.node.FinalizeUpgrade(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.FinalizeUpgradeResponse{Format: int32(final)}, nil
}

func (s *service) SetReplicas(ctx context.Context, r *pb.SetReplicasRequest) (*pb.SetReplicasResponse, error) {
	if err := s.node.SetReplicas(ctx, int(r.Replicas)); err != nil {
		return nil, err
	}
	return &pb.SetReplicasResponse{}, nil
}

func (s *service) SetZones(ctx context.Context, r *pb.SetZonesRequest) (*pb.SetZonesResponse, error) {
	if len(r.Zones) == 0 {
		return nil, op.BadField("zones", "is required")
	}
	zones := map[int]string{}
	for i, z := range r.Zones {
		if _, repeated := zones[int(z.GetMachine())]; repeated || z.Machine == nil {
			return nil, op.BadField(fmt.Sprintf("zones[%d].machine", i), "is required, and may be given only once")
		}
		zones[int(*z.Machine)] = strings.TrimSpace(z.Zone)
	}
	if err := s.node.SetZones(ctx, zones); err != nil {
		return nil, err
	}
	return &pb.SetZonesResponse{}, nil
}

func (s *service) OverrideRestart(_ context.Context, r *pb.OverrideRestartRequest) (*pb.OverrideRestartResponse, error) {
	if !r.ThisDiskIsCurrent {
		return nil, op.BadField("this_disk_is_current", "must be set: going on from an old disk forfeits channels")
	}
	return &pb.OverrideRestartResponse{Groups: int32(s.node.OverrideRestart())}, nil
}

func placementView(c *node.Cluster) *pb.Placement {
	if c.Founders == 1 {
		return nil
	}
	return &pb.Placement{
		Replicas: int32(c.Replicas), UnderReplicatedGroups: int32(c.Shortfall.UnderReplicated),
		ZoneMajorityGroups: int32(c.Shortfall.ZoneMajority), ZoneDependentGroups: int32(c.Shortfall.ZoneDependent),
	}
}

func machineView(m *node.Machine) *pb.Machine {
	return &pb.Machine{
		Index: int32(m.Number), Address: m.Peer, MeshAddress: m.Mesh, Reachable: m.Reachable, Drained: m.Drained, Zone: m.Zone,
		Holds: int32(m.Holds), Leads: int32(m.Leads), Unfit: text(m.Unfit),
		Slow: text(string(m.Speed.Slow)), HandicapPercent: int32(m.Speed.Handicap), HandicapReason: text(m.Speed.Why),
		Release: text(m.Version.Release), NewestFormat: int32(m.Version.Newest),
	}
}

func groupView(g *replica.GroupStatus) *pb.Group {
	view := &pb.Group{
		Name: "control", Role: fmt.Sprint(g.Role), Term: g.Term, AppliedIndex: g.Applied, Waiting: text(g.Reason),
		Machines: machineNumbers(slices.Compact(g.Membership.Members())), Behind: machineNumbers(g.Behind),
	}
	if g.ID.Index != group.Control {
		view.Name = fmt.Sprintf("shard %d", g.ID.Index-group.Shard(0))
	}
	if machine := g.Membership.Sidelined(); machine >= 0 {
		view.Sidelined = new(int32(machine))
	}
	if g.Leader >= 0 {
		view.Leader = new(int32(g.Leader))
	}
	return view
}

func machineNumbers(machines []int) (numbers []int32) {
	for _, machine := range machines {
		numbers = append(numbers, int32(machine))
	}
	return numbers
}
