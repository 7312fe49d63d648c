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
