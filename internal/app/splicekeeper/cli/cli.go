// Package cli is the command line of splicekeeper. Its two services share this program, and no state or process.
package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/release"
)

// Main runs a command, and returns its exit status. A service stops when ctx ends.
func Main(ctx context.Context, args []string, stdout, stderr io.Writer) (status int) {
	root := &cobra.Command{
		Use: "splicekeeper", Short: "The services that guard spliced wallets: a vault and a tower", Version: release.Version(),
		SilenceUsage: true, SilenceErrors: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(vaultCommand(), towerCommand())
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(stderr, "splicekeeper:", err)
		return 1
	}
	return 0
}
