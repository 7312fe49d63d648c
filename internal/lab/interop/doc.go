// Package interop tests spliced against software that others wrote: btcd as its chain, and Core
// Lightning and lnd as peers of a three-machine hub.
//
// The btcd is this module's own dependency. SPLICED_CLN names a lightningd and SPLICED_LND an lnd;
// without them their tests are skipped. Everything runs on regtest and loopback.
//
// TestCompare is also a benchmark of lnd and spliced as hubs; journal/earlier-figures.md has its commands.
package interop
