package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAmountsAreExactOrRefused(t *testing.T) {
	for text, want := range map[string]ln.Msat{
		"1msat": 1, "25000sat": 25_000_000, " 1_000 Sats ": 1_000_000, "0.29btc": 29_000_000_000,
		"0.00000000001BTC": 1, "21000000btc": ln.MaxMoney.Msat(), "010sat": 10_000,
	} {
		got, err := parseAmount(text)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
	}
	for _, text := range []string{"", "1000", "0.01", "1,000sat", "1.000sat", "0,5btc", "-5sat", "1e3sat", "1mbtc", "5k", "5Msat", "5 Msats", "1 000sat",
		"0.000000000001btc", "21000000.00000000001btc", "99999999999999999999999sat"} {
		_, err := parseAmount(text)
		require.Error(t, err, text)
	}
}

func FuzzAmount(f *testing.F) {
	f.Add("0.5btc")
	f.Add("1_001msat")
	f.Fuzz(func(t *testing.T, text string) {
		if amount, err := parseAmount(text); err == nil {
			again, err := parseAmount(msat(int64(amount)))
			require.NoError(t, err)
			require.Equal(t, amount, again)
		}
	})
}

func FuzzHint(f *testing.F) {
	f.Add("02ab:16000000x1x2:1000:100:80")
	f.Fuzz(func(t *testing.T, text string) {
		if hint, err := parseHint(text); err == nil {
			again, err := parseHint(formatHint(hint))
			require.NoError(t, err)
			require.True(t, proto.Equal(hint, again))
		}
	})
}

func TestAPeersTextCannotDriveTheTerminal(t *testing.T) {
	const reason = "é\x1b[2J\u009b\u202e\n\tfake\U000e0001"
	answer := &pb.GetChannelResponse{Channel: &pb.Channel{CloseReason: reason}}
	var out bytes.Buffer
	p := newPage(&out)
	showChannel(p, answer)
	require.NoError(t, p.flush())
	require.Contains(t, out.String(), `é\x1b[2J\u009b\u202e\n\tfake\U000e0001`)

	out.Reset()
	require.NoError(t, writeJSON(&out, answer))
	require.False(t, strings.ContainsAny(out.String(), "\x1b\u009b\u202e"))
	var decoded struct{ Channel map[string]any }
	require.NoError(t, json.Unmarshal(out.Bytes(), &decoded))
	require.Equal(t, reason, decoded.Channel["close_reason"])
}

func TestAnEmptyLastCellKeepsItsColumnsAligned(t *testing.T) {
	var out bytes.Buffer
	p := newPage(&out)
	table(p, []string{"a long name"}, "", []any{"N", "NAME", "REASON"}, func(name string) []any { return []any{1, name, ""} })
	require.NoError(t, p.flush())
	require.Equal(t, "N  NAME         REASON\n1  a long name\n", out.String())
}

func TestTheTokenLeavesLoopbackOnlyOverTLS(t *testing.T) {
	_, err := apiURL("http://hub.invalid:1", config.API{})
	require.ErrorContains(t, err, "must be https")
	url, err := apiURL("", config.API{Listen: "0.0.0.0:1", TLSCert: "cert.pem"})
	require.NoError(t, err)
	require.Equal(t, "https://localhost:1", url)
}

func TestInitWritesNothingAfterAMistake(t *testing.T) {
	for cause, flags := range map[string][]string{
		"--machines":                {"--machines", "2"},
		"--api: has 1 addresses":    {"--machines", "3", "--api", "127.0.0.1:1"},
		"api.listen":                {"--machines", "3", "--api", "127.0.0.1:1,127.0.0.1:2,0.0.0.0"},
		"settlement.every":          {"--hub", "--settle-every", "60"},
		"--settle-every: is only":   {"--settle-every", "1h"},
		"--restore: open":           {"--restore", filepath.Join(t.TempDir(), "missing")},
		"--restore-height: is only": {"--restore-height", "5"},
		"--chain-password-file: op": {"--chain-password-file", filepath.Join(t.TempDir(), "missing")},
	} {
		var stderr bytes.Buffer
		dir := filepath.Join(t.TempDir(), "node")
		require.Equal(t, exitFailed, Main(t.Context(), append([]string{"init", "--dir", dir}, flags...), &stderr, &stderr))
		require.Contains(t, stderr.String(), cause)
		require.NoDirExists(t, dir)
	}
}

func TestTheManualHasEveryCommand(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/cli.md")
	require.NoError(t, err)
	var visit func(c *cobra.Command)
	visit = func(c *cobra.Command) {
		if !c.HasSubCommands() {
			require.Contains(t, string(manual), "`"+strings.TrimPrefix(c.Parent().CommandPath()+" "+c.Use, "spliced ")+"`")
		}
		for _, child := range c.Commands() {
			visit(child)
		}
	}
	visit(new(app).root())
}

func TestAnUnknownOutcomeHasItsOwnExitStatus(t *testing.T) {
	a := &app{stderr: io.Discard}
	require.Equal(t, exitUnknown, a.report(op.Errorf(op.OutcomeUnknown, "the payee may have it")))
	require.Equal(t, exitFailed, a.report(op.Errorf(op.Rejected, "the payee refused")))
}
