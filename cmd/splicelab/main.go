// Splicelab runs a simulated chain, the demo and the benchmark. docs/internals/lab.md is its manual.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/lab/bench"
	"harborlane.example/spliced/internal/lab/proc"
)

// errFailed marks the error of a command that was called properly.
var errFailed = errors.New("failed")

func main() { os.Exit(run(os.Args[1:], os.Stdout, os.Stderr)) }

// run returns the exit status: 0 for success, 1 for a failure, and 2 for a bad call or file.
func run(args []string, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use: "splicelab", Short: "The lab for spliced: a simulated chain, a demo and a benchmark",
		SilenceUsage: true, SilenceErrors: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(demoCommand(), devnetCommand(), benchCommand(), chainCommand(), simCommand(), &cobra.Command{
		Use: proc.Command + " ROLE", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return bench.ServeChild(args[0]) },
	})
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.Execute()
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "splicelab:", err)
	if errors.Is(err, errFailed) {
		return 1
	}
	return 2
}

// interruptible returns a context that ends at Ctrl-C, or at another signal to stop.
func interruptible() (context.Context, context.CancelFunc) {
	return signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
}
