// Package mobile is package phone in the few types that gomobile can carry to Kotlin and Swift. cmd/libspliced exports the same to C.
//
// Requests and answers are the API's messages, as JSON or in protobuf's binary form. The text of every error is an Error
// message of the API as JSON. docs/bindings.md is the manual.
package mobile

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/phone"
)

// NewPhrase returns 24 new BIP 39 words, which hold today's date.
func NewPhrase() string { return phone.NewDatedPhrase() }

// CheckPhrase says what is wrong with words that a user has typed.
func CheckPhrase(words string) error { return failure(phone.Phrase{Words: words}.Check()) }

// Create makes a new node in dir, for words that have never been used. It writes them nowhere. chain is a phone.Chain as JSON.
func Create(dir, chain, words, passphrase string) error {
	return onChain(chain, func(c phone.Chain) error {
		return phone.CreateWith(dir, c, phone.Phrase{Words: words, Passphrase: passphrase})
	})
}

// Restore is Create for the words of a node whose directory is lost. A height of zero is that of their birthday.
func Restore(dir, chain, words, passphrase string, height int32) error {
	return onChain(chain, func(c phone.Chain) error {
		return phone.Restore(dir, c, phone.Phrase{Words: words, Passphrase: passphrase}, height)
	})
}

// RestoreBackup is Restore from a file that holds what the method Backup streamed.
func RestoreBackup(dir, chain, words, passphrase, file string) error {
	return onChain(chain, func(c phone.Chain) error {
		return phone.RestoreBackup(dir, c, phone.Phrase{Words: words, Passphrase: passphrase}, file)
	})
}

// DeclareStale says that dir has been restored from the system's backup. Call it before Start.
func DeclareStale(dir string) error { return failure(phone.DeclareStale(dir)) }

// DismissUnread says that the user expects no money in the blocks before a restored node's height. Call it before Start.
func DismissUnread(dir string) error { return failure(phone.DismissUnread(dir)) }

// SetTower gives an existing node a watchtower at KEY@HOST:PORT, or "none". Call it before Start.
func SetTower(dir, address, token string) error { return failure(phone.SetTower(dir, address, token)) }

// SetElectrum replaces a light phone's servers with the fields electrum and hub_electrum of chain. Call it before Start.
func SetElectrum(dir, chain string) error {
	return onChain(chain, func(c phone.Chain) error { return phone.SetElectrum(dir, c.Electrum, c.HubElectrum) })
}

// onChain reads a phone.Chain whose fields may be written in snake case, as the API's are.
func onChain(text string, create func(phone.Chain) error) error {
	var given map[string]json.RawMessage
	if json.Unmarshal([]byte(text), &given) != nil {
		return failure(op.BadField("chain", "must be a JSON object"))
	}
	fields := map[string]json.RawMessage{}
	for name, value := range given {
		fields[strings.ReplaceAll(name, "_", "")] = value
	}
	renamed, _ := json.Marshal(fields) // They have just been read.
	decoder := json.NewDecoder(bytes.NewReader(renamed))
	decoder.DisallowUnknownFields()
	var chain phone.Chain
	if err := decoder.Decode(&chain); err != nil {
		return failure(op.BadField("chain", "%v", err))
	}
	return failure(create(chain))
}

// Node is a running node. Its methods block, and may be called from several threads at once.
type Node struct {
	methods map[string]method
	streams map[string]streamMethod
	running context.Context
	stop    func() error
}

// Start runs the node in dir, and returns once it can show its balance. stateDir is a folder that the system never backs up.
func Start(dir, stateDir, words, passphrase string, timeoutMs int32) (*Node, error) {
	if stateDir == "" {
		return nil, failure(op.BadField("stateDir", "is required, or the node could not tell when it has been restored from a stale backup"))
	}
	ctx, cancel := within(context.Background(), timeoutMs)
	defer cancel()
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	p, err := phone.Options{Phrase: &phone.Phrase{Words: words, Passphrase: passphrase}, StateDir: stateDir, Log: log}.Start(ctx, dir)
	if err != nil {
		return nil, failure(err)
	}
	running, endCalls := context.WithCancel(context.Background())
	return &Node{methods: methodsOf(p), streams: streamsOf(p), running: running, stop: sync.OnceValue(func() error {
		endCalls()
		return p.Close()
	})}, nil
}

// Stop ends the node, with its calls and streams. It may be called again.
func (n *Node) Stop() error { return failure(n.stop()) }

// within takes a timeout that is not positive for the API's default.
func within(ctx context.Context, timeoutMs int32) (context.Context, context.CancelFunc) {
	if timeoutMs <= 0 {
		return context.WithTimeout(ctx, api.DefaultTimeout)
	}
	return context.WithTimeout(ctx, time.Duration(timeoutMs)*time.Millisecond)
}

// failure puts all that is known of an error into its text, since nothing else of it crosses to another language.
func failure(err error) error {
	if err == nil {
		return nil
	}
	if api.Detail(err) == nil && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)) {
		err = connect.NewError(connect.CodeDeadlineExceeded, err) // A wait then ends as a call would.
	}
	text, _ := api.JSON.Marshal(api.Describe(err)) // Its strings are valid UTF-8.
	return errors.New(string(text))
}
