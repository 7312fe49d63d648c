package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/config"
)

func TestOutsideRegtestALoneHubMustBeAskedForByName(t *testing.T) {
	require.ErrorContains(t, (&plan{hub: true, machines: 1}).checkReplication("mainnet"), "--lone-hub")
	require.ErrorContains(t, (&plan{hub: true, lone: true, machines: 3}).checkReplication("mainnet"), "only for one machine")
	require.NoError(t, (&plan{hub: true, machines: 1}).checkReplication("regtest"))
	for _, p := range []plan{{hub: true, machines: 3}, {hub: true, lone: true, machines: 1}, {machines: 1}} {
		require.NoError(t, p.checkReplication("mainnet"))
	}
}

func TestOutsideRegtestFourMachinesGetFourReplicas(t *testing.T) {
	for _, c := range []struct {
		plan
		public bool
		want   int
	}{
		{plan{machines: 4}, true, 4},
		{plan{machines: 4, zones: []string{"a", "a", "b", "c"}}, true, 4},
		{plan{machines: 4, replicas: 3}, true, 3},
		{plan{machines: 3}, true, 0},
		{plan{machines: 4}, false, 0},
	} {
		cluster := config.Cluster{Machines: make([]config.Machine, c.machines)}
		require.NoError(t, c.place(&cluster, c.public))
		require.Equal(t, c.want, cluster.Replicas)
	}
}

func TestABackupOnAPipeIsRefusedBeforeAnythingIsWritten(t *testing.T) {
	_, err := (&plan{restore: "seed", fromBackup: os.DevNull}).openBackup(nil)
	require.ErrorContains(t, err, "regular file")
}

func TestAMainnetHubGetsFourReplicasAndADNSNameUnlessAskedOtherwise(t *testing.T) {
	named := []string{"hub.example.com:9735"}
	for _, c := range []struct {
		plan
		refusal  string
		replicas int
	}{
		{plan: plan{machines: 3, announce: named}, refusal: "--replicas 3"},
		{plan: plan{machines: 4, announce: named, zones: []string{"a", "a", "a", "b"}}, refusal: "zone"},
		{plan: plan{machines: 3, replicas: 3, announce: named}, replicas: 3},
		{plan: plan{machines: 4, announce: named}, replicas: 4},
		{plan: plan{machines: 4}, refusal: "--announce none"},
		{plan: plan{machines: 1, lone: true, announce: []string{"192.0.2.1:9735"}}, refusal: "--announce none"},
		{plan: plan{machines: 4, announce: []string{noAddress}}, replicas: 4},
	} {
		c.hub, c.network, c.chain.Fees = true, "mainnet", "estimatesmartfee"
		if c.refusal == "" {
			_, err := c.configs()
			require.ErrorContains(t, err, "--no-vault")
		}
		c.vault.declined = true
		configs, err := c.configs()
		if c.refusal != "" {
			require.ErrorContains(t, err, c.refusal)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, c.replicas, configs[0].Cluster.Replicas)
		require.Equal(t, !c.announcesNothing(), len(configs[0].Peer.Announce) == 1)
	}
}

func TestOnMainnetAHubSellsToAnybodyOnlyIfItIsAskedTo(t *testing.T) {
	for _, anybody := range []bool{false, true} {
		p := plan{hub: true, sell: true, sellToAnybody: anybody, machines: 4, network: "mainnet", announce: []string{"none"}, vault: keeperFlags{declined: true}}
		p.chain = config.Default(config.Hub).Chain
		configs, err := p.configs()
		require.NoError(t, err)
		require.Equal(t, anybody, configs[0].Liquidity.TokenKey == "")
		require.Equal(t, configs[0].Liquidity, configs[3].Liquidity)
	}
}
