// Command spliced is a Lightning node, and the command line that runs it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"harborlane.example/spliced/internal/cli"
)

func main() {
	// A reader that goes away must neither stop a node, nor make a payment that was made look failed.
	signal.Ignore(syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop. A second gets the default, and ends the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Main(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
