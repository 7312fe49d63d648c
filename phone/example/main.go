// Example is a wallet's first day: it connects to a hub, opens a channel, pays an invoice, splices out
// and waits for the lock. docs/wallets.md runs it against `splicelab devnet`.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const capacitySat = 1_000_000

func main() {
	if len(os.Args) != 5 || !strings.Contains(os.Args[3], "@") {
		log.Fatal("usage: example NEW_DIR CHAIN_URL HUB_ID@HOST:PORT INVOICE")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx, os.Args[1], os.Args[2], os.Args[3], os.Args[4]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, dir, chainURL, hub, invoice string) (err error) {
	if err := phone.Create(dir, phone.Chain{URL: chainURL}); err != nil {
		return err
	}
	p, err := phone.Start(ctx, dir, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.Close()) }()

	hubID, addresses, _ := strings.Cut(hub, "@")
	if _, err := p.ConnectPeer(ctx, &pb.ConnectPeerRequest{NodeId: hubID, Addresses: strings.Split(addresses, ","), Wait: true}); err != nil {
		return err
	}
	if err := awaitCoins(ctx, p); err != nil {
		return err
	}

	// A real wallet stores a new key before each call, and repeats the call with it after a crash.
	opened, err := p.OpenChannels(ctx, &pb.OpenChannelsRequest{
		IdempotencyKey: "first channel", Channels: []*pb.NewChannel{{NodeId: hubID, CapacitySat: capacitySat}},
	})
	if err != nil {
		return err
	}
	channel, err := p.WaitOpen(ctx, opened.Channels[0])
	if err != nil {
		return err
	}
	fmt.Println("Opened", channel.Alias)

	paid, err := p.PayInvoice(ctx, &pb.PayInvoiceRequest{IdempotencyKey: "first payment", Invoice: invoice})
	if err != nil {
		return err
	}
	fmt.Println("Paid", paid.Payment.AmountMsat, "msat")

	// This starts at once, and payments go on while it confirms.
	asked, err := p.SpliceOut(ctx, &pb.SpliceOutRequest{IdempotencyKey: "first splice", Channel: channel.Alias, AmountSat: 100_000})
	if err != nil {
		return err
	}
	locked, err := p.WaitLocked(ctx, asked.Splice)
	if err != nil {
		return err
	}
	fmt.Println("Locked in", locked.Txid, "for a fee of", locked.FeeSat, "sat")
	return nil
}

func awaitCoins(ctx context.Context, p *phone.Phone) error {
	made, err := p.NewAddress(ctx, &pb.NewAddressRequest{})
	if err != nil {
		return err
	}
	fmt.Println("Send", 2*capacitySat, "sat to", made.Address)
	for ; ; time.Sleep(500 * time.Millisecond) {
		wallet, err := p.GetWallet(ctx, &pb.GetWalletRequest{})
		if err != nil || wallet.Balance.SpendableSat > capacitySat {
			return err
		}
	}
}
