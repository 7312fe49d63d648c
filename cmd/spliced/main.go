// Command spliced is a Lightning node, and the command line that runs it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"harborlane.example/spliced/internal/app/cli"
)

func main() {
	// A reader that goes away must neither stop a node, nor make a payment that was made look failed.
	signal.Ignore(syscall.SIGPIPE)
	stops := []os.Signal{os.Interrupt, syscall.SIGTERM}
	// A closed terminal sends a hangup, and so does the kernel to a frozen process whose parent ends. Under nohup it stays ignored.
	if !signal.Ignored(syscall.SIGHUP) {
		stops = append(stops, syscall.SIGHUP)
		// Hangups come in pairs, so they stay caught for good. Switching to signal.Ignore would leave a gap in which one kills us.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stops...)
	// The first signal asks for a clean stop. A second gets the default, and ends the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Main(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
