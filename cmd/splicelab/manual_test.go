package main

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/proc"
)

// reader does what a person would: repeats a command that says to, as one may when a busy host changes a
// leader, and stops what a failing script leaves in the background.
const reader = `
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
spliced() {
	if [ "$1" = run ]; then exec spliced "$@"; fi
	until command spliced "$@"; do [ $? = 75 ] || return 1; sleep 0.5; done
}
`

// follow runs a page's shell blocks in dir, on ports of its own, and returns what they print.
func follow(t *testing.T, bin, page, dir string) string {
	text, err := os.ReadFile("../../docs/" + page)
	require.NoError(t, err)
	script := ""
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		script += block[1]
	}
	moved := map[string]string{}
	script = regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(script, func(addr string) string {
		if moved[addr] == "" {
			port, err := proc.ReservePort()
			require.NoError(t, err)
			t.Cleanup(func() { port.Close() })
			moved[addr] = port.Addr
		}
		return moved[addr]
	})
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-e", "-o", "pipefail", "-c", reader+script)
	shell.Dir, shell.Env = dir, append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "TMPDIR="+t.TempDir(), "XDG_STATE_HOME="+t.TempDir())
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Logf("%s", output)
	return string(output)
}

func TestTheManualWorksAsWritten(t *testing.T) {
	bin := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", bin, "../...").CombinedOutput()
	require.NoError(t, err, "%s", output)

	t.Run("walkthrough", func(t *testing.T) {
		output := follow(t, bin, "walkthrough.md", t.TempDir())
		require.Regexp(t, `(?s)Opening fee +2000sat.*unconfirmed, on trust +48000sat.* wake .* settlement`, output)
		require.Regexp(t, `(?m)^[0-9a-f]{64} .* 20 sat/vB`, output)
		locked := regexp.MustCompile(`locked +-100000sat +853sat +([0-9a-f]{64})`).FindStringSubmatch(output)
		require.NotNil(t, locked, output)
		require.Regexp(t, `(?m)^`+locked[1]+` .* sat/vB`, output, "either of the settlement's transactions may be mined")
		// That is her 400,000 sat, less the payment, the splice-out and the fee of each.
		require.Regexp(t, `(?s)^In channels +296645750msat.*splicing out +0sat`, output[strings.LastIndex(output, "In channels"):])
	})
	t.Run("a whole wallet", func(t *testing.T) {
		const history = `-2001200 msat, with a fee of 1200: Tea\n-3001300 msat, with a fee of 1300: Coffee\n` +
			`\+48000000 msat, with a fee of 2000000: Pocket money\nTotal: 42997500 msat`
		require.Regexp(t, history, follow(t, bin, "a-whole-wallet.md", "../.."))
	})
	t.Run("wallet example on a devnet", func(t *testing.T) {
		require.Regexp(t, `(?s)The devnet is up.*Paid 2500000 msat\nLocked in [0-9a-f]{64}`, follow(t, bin, "wallets.md", "../.."))
	})
}
