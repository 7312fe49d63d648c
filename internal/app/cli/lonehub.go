package cli

import (
	"cmp"
	"context"
	"strings"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const loneHubHelp = "A hub of one machine gains two at once, and becomes a cluster at its next start. --mesh, --listen and --zone\n" +
	"then take three values with commas between them, this machine's first, and --api takes two."

// extendLoneHub is cluster add for a hub of one machine. That hub must have started, so that each of its groups has records.
func (j *joiner) extendLoneHub(ctx context.Context, node api.Client, here config.Dir, secrets config.Secrets) (*pb.AddMachineResponse, error) {
	const count = config.MinMachines
	mesh, listen := values(j.Mesh), values(j.Peer)
	apis := values(cmp.Or(j.api, loopback(firstAPIPort+1)+","+loopback(firstAPIPort+2)))
	const three = "needs three addresses for a hub of one machine: its own, and those of the two that it gains"
	switch {
	case len(mesh) != count:
		return nil, op.BadField("--mesh", three)
	case len(listen) != count:
		return nil, op.BadField("--listen", three)
	case len(apis) != count-1:
		return nil, op.BadField("--api", "needs two addresses, for the machines that the hub gains")
	}
	cluster := config.Cluster{Machines: make([]config.Machine, count)}
	for i := range count {
		cluster.Machines[i] = config.Machine{Mesh: mesh[i], Peer: listen[i]}
		if err := cluster.Machines[i].Check("--mesh", "--listen"); err != nil {
			return nil, err
		}
	}
	if err := (&plan{machines: count, zones: values(j.Zone)}).place(&cluster, false); err != nil {
		return nil, err
	}
	_, err := node.GetBalance(ctx, &pb.GetBalanceRequest{})
	if err != nil {
		return nil, err
	}
	j.founders, err = here.BecomeCluster(cluster.Machines, j.dir, apis, j.tlsHosts, secrets)
	if err != nil {
		return nil, err
	}
	added := &pb.AddMachineResponse{Machine: count - 1, Founders: count, Replicas: count}
	for i, m := range cluster.Machines {
		added.Machines = append(added.Machines, &pb.Machine{Index: int32(i), MeshAddress: m.Mesh, Address: m.Peer, Zone: m.Zone})
	}
	return added, nil
}

// values splits a flag at its commas.
func values(list string) []string {
	if list == "" {
		return nil
	}
	all := strings.Split(list, ",")
	for i := range all {
		all[i] = strings.TrimSpace(all[i])
	}
	return all
}

func showFounders(p *page, dirs []config.Dir) {
	p.row("Made machines 1 and 2. Their directories hold the node's seed. Move each to its machine, and start it:")
	p.gap()
	for _, dir := range dirs {
		p.row("  spliced run --dir " + string(dir))
	}
	p.gap()
	p.row("Then restart this machine. From that start on it needs the other two.")
}
