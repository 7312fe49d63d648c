package chaintest

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
)

// StartBtcd builds the btcd that this module depends on, and runs it alone on regtest. It refuses
// transactions that are not standard, and pays its blocks to Anyone.
func StartBtcd(t *testing.T) chain.Config {
	if testing.Short() {
		t.Skip("skipped: -short leaves out building btcd")
	}
	dir := t.TempDir()
	program := filepath.Join(dir, "btcd")
	output, err := exec.Command("go", "build", "-o", program, "github.com/btcsuite/btcd").CombinedOutput()
	require.NoError(t, err, "%s", output)
	miner, err := address.NewAddressWitnessScriptHash(Anyone[2:], &chaincfg.RegressionNetParams)
	require.NoError(t, err)

	cmd := exec.CommandContext(t.Context(), program, "--regtest", "--nolisten", "--nodnsseed", "--rejectnonstd",
		"--notls", "--rpclisten=127.0.0.1:0", "--rpcuser=u", "--rpcpass=p", "--rpclimituser=limited", "--rpclimitpass=l",
		"--utxocachemaxsize=1", "--txindex",
		"--datadir="+dir, "--logdir="+dir, "--miningaddr="+miner.String())
	cmd.Env = []string{"HOME=" + dir}
	stdout, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the context kills it
	found := make(chan string, 2)
	go func() {
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			if _, listening, ok := strings.Cut(lines.Text(), "RPC server listening on "); ok {
				found <- listening
			}
		}
		found <- "btcd has exited"
	}()
	listening := <-found
	require.Contains(t, listening, "127.0.0.1:")
	return chain.Config{URL: "http://" + listening, User: "u", Password: "p"}
}
