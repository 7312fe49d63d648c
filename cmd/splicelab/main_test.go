package main

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/simchain"
)

func call(args ...string) (status int, output string) {
	var out strings.Builder
	return run(args, &out, &out), out.String()
}

func TestBadCallOrFileExitsWith2(t *testing.T) {
	bad := filepath.Join(t.TempDir(), "bad.toml")
	require.NoError(t, os.WriteFile(bad, append([]byte("speed = 3\n"), demoFile...), 0o600))
	for want, args := range map[string][]string{
		"speed: is not a known key": {"bench", bad},
		"no such file":              {"bench", bad + "x"},
		"is a directory":            {"bench", "."},
		"accepts 1 arg":             {"bench"},
		"unknown flag":              {"bench", "demo.toml", "--fast"},
		"scale:":                    {"bench", "demo.toml", "--scale", "0"},
		"load:":                     {"bench", "demo.toml", "--load", "NaN"},
		"hub-cores:":                {"bench", "demo.toml", "--hub-cores", "0"},
		"json:":                     {"bench", "demo.toml", "--json", filepath.Join(bad, "result.json")},
		"profile:":                  {"bench", "demo.toml", "--profile"},
		"unknown command":           {"dance"},
		"phones:":                   {"devnet", "x", "--phones", "0"},
		"feerate:":                  {"chain", "--feerate", "0"},
		"block-every:":              {"chain", "--block-every", "1ns"},
		"address:":                  {"chain", "fund", "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4", "1000"},
	} {
		status, output := call(args...)
		require.Equal(t, 2, status, output)
		require.Contains(t, output, want)
	}
}

func TestChainCommandsWorkARunningChain(t *testing.T) {
	chain := simchain.New(time.Now())
	server := httptest.NewServer(simchain.NewServer(chain, simchain.ServerConfig{User: "u", Password: "p"}))
	defer server.Close()
	order := func(want int, args ...string) string {
		status, output := call(append([]string{"chain", "--listen", server.Listener.Addr().String(), "--user", "u", "--password", "p"}, args...)...)
		require.Equal(t, want, status, output)
		return strings.TrimSpace(output)
	}

	paid, err := wire.NewOutPointFromString(order(0, "fund", "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080", "50000"))
	require.NoError(t, err)
	require.Equal(t, "height 104", order(0, "mine", "3"))
	require.Equal(t, ln.Sat(50_000), chain.Output(*paid).Amount)
	order(0, "feerate", "12")
	require.Equal(t, ln.SatPerVByte(12), chain.FeeRate())
	order(1, "mine", "1", "--password", "wrong")
}
