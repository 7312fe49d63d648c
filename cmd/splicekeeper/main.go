// Splicekeeper runs the services that guard a wallet from outside: a vault, and a tower. docs/keeper.md is its manual.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"harborlane.example/spliced/internal/app/splicekeeper/cli"
)

func main() {
	signal.Ignore(syscall.SIGPIPE) // A log reader that goes away must not stop a service.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Main(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
