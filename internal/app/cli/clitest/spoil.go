package clitest

import (
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// SpoilRow commits a value that nothing can decode to the first shard of a stopped hub, as a bug might.
func SpoilRow(key string, hub ...*Machine) {
	shard := replica.GroupID{Index: group.Shard(0)}
	var hosts []*replica.Host
	for _, m := range hub {
		m.spoilt = true
		host, err := replica.Open(*m.replicaConfig())
		require.NoError(m, err)
		defer func() { require.NoError(m, host.Close()) }()
		host.Add(shard, func(env group.Env) group.App { return spoiler{env, key} })
		hosts = append(hosts, host)
	}
	_, err := hosts[0].Call(hub[0].Context(), shard, &op.GetWallet{})
	require.NoError(hub[0], err)
}

// spoiler writes the row at any call.
type spoiler struct {
	env group.Env
	key string
}

func (spoiler) Stop() {}

func (s spoiler) Step(events []any) (wake time.Time) {
	for _, event := range events {
		if call, ok := event.(*group.Call); ok {
			s.env.Put([]byte(s.key), []byte{0xff})
			call.Reply(&op.Wallet{})
		}
	}
	return wake
}
