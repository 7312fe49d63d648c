// Light is a whole wallet, with a vault and a tower. Each command is one run of the app. docs/a-whole-wallet.md takes
// it through its life on `splicelab devnet`, which sets the addresses that it reads from the environment.
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// runLimit stands for the time that the platform gives the app.
const runLimit = 2 * time.Minute

var chain = phone.Chain{
	Electrum: strings.Split(os.Getenv("ELECTRUM"), ","),
	Vault:    os.Getenv("VAULT"), VaultToken: os.Getenv("VAULT_TOKEN"),
	Tower: os.Getenv("TOWER"), TowerToken: os.Getenv("TOWER_TOKEN"),
}

// policy lets a payment that finds no room buy some, for up to 5,000 sat or a tenth of it.
var policy = &pb.ReceivingPolicy{FeeLimitMsat: 5_000_000, FeeLimitPpm: 100_000, TrustUnconfirmed: true}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: light DEVICE_DIR (receive SAT | wake | pay INVOICE | history)")
	}
	ctx, cancel := context.WithTimeout(context.Background(), runLimit)
	defer cancel()
	if err := run(ctx, os.Args[1], os.Args[2], strings.Join(os.Args[3:], "")); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, device, command, argument string) (err error) {
	p, err := start(ctx, device)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.Close()) }()
	switch command {
	case "receive":
		err = receive(ctx, p, argument)
	case "pay":
		err = pay(ctx, p, argument)
	case "history":
		err = showHistory(ctx, p)
	case "wake":
	default:
		err = fmt.Errorf("there is no command %q", command)
	}
	// Every run ends so, and the one that a push notification began does nothing else.
	return errors.Join(err, p.HandleWake(ctx))
}

// start makes the wallet at the first run, and restores it if the key store has outlasted the app.
func start(ctx context.Context, device string) (*phone.Phone, error) {
	dir, keyStore := filepath.Join(device, "app", "node"), filepath.Join(device, "words")
	words, err := os.ReadFile(keyStore)
	phrase := phone.Phrase{Words: string(words)}
	if _, missing := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		phrase.Words = phone.NewDatedPhrase()
		if err := phone.CreateWith(dir, chain, phrase); err != nil {
			return nil, err
		}
		err = os.WriteFile(keyStore, []byte(phrase.Words), 0o600)
	} else if err == nil && errors.Is(missing, fs.ErrNotExist) {
		_, err = phone.RestoreFromVault(ctx, dir, chain, phrase, phone.RefuseOpen)
	}
	if err != nil {
		return nil, err
	}
	return phone.Options{Phrase: &phrase, StateDir: filepath.Join(device, "app", "no-backup")}.Start(ctx, dir)
}

func receive(ctx context.Context, p *phone.Phone, sat string) error {
	amount, err := strconv.ParseInt(sat, 10, 32)
	if err != nil {
		return err
	}
	hub, addresses, _ := strings.Cut(os.Getenv("HUB_URI"), "@")
	if _, err := insist(ctx, p.ConnectPeer, &pb.ConnectPeerRequest{NodeId: hub, Addresses: strings.Split(addresses, ","), Wait: true}); err != nil {
		return err
	}
	if _, err := insist(ctx, p.SetReceiving, &pb.SetReceivingRequest{Policy: policy}); err != nil {
		return err
	}
	made, err := insist(ctx, p.CreateInvoice, &pb.CreateInvoiceRequest{AmountMsat: 1000 * amount, Description: "Pocket money"})
	if err == nil {
		fmt.Println(made.Invoice.Text)
	}
	return err
}

func pay(ctx context.Context, p *phone.Phone, invoice string) error {
	decoded, err := p.DecodeInvoice(ctx, &pb.DecodeInvoiceRequest{Invoice: invoice})
	if err != nil {
		return err
	}
	// With its hash for a key, an invoice is paid once however often the app is killed and tries again.
	_, err = insist(ctx, p.PayInvoice, &pb.PayInvoiceRequest{IdempotencyKey: decoded.PaymentHash, Invoice: invoice})
	return err
}

func showHistory(ctx context.Context, p *phone.Phone) error {
	balance, err := p.WaitCurrent(ctx)
	if err != nil {
		return err
	}
	page, err := p.ListHistory(ctx, &pb.ListHistoryRequest{PageSize: 20})
	if err != nil {
		return err
	}
	for _, e := range page.Entries {
		fmt.Printf("%+d msat, with a fee of %d: %s\n", e.ChangeMsat, e.FeeMsat, e.Description)
	}
	fmt.Println("Total:", balance.TotalMsat, "msat")
	return nil
}

// insist repeats a call for as long as the node says that it may yet succeed.
func insist[R, A any](ctx context.Context, call func(context.Context, *R) (*A, error), request *R) (*A, error) {
	for {
		answer, err := call(ctx, request)
		if !phone.Failure(err).GetRetryable() {
			return answer, err
		}
		select {
		case <-time.After(time.Duration(phone.Failure(err).RetryAfterMs) * time.Millisecond):
		case <-ctx.Done():
			return nil, err
		}
	}
}
