package cli

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/app/webhook"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
	"harborlane.example/spliced/internal/crypto/curve"
)

// homeFile never changes. Wallets know a service by the key in it, so it must be backed up.
const homeFile = "keeper.json"

type homeJSON struct {
	Service string `json:"service"`
	Network string `json:"network"`
	// Challenge is that of a custom signet. It and Secret are in hex.
	Challenge string `json:"signet_challenge,omitempty"`
	Secret    string `json:"secret"`
}

// home is one service's directory.
type home struct {
	dir     string
	network *consensus.Network
	secret  curve.Scalar
	// challenge is that of a custom signet, in hex.
	challenge string
}

func (h homeJSON) parse(dir string) (*home, error) {
	network := consensus.Named(h.Network)
	if network == nil {
		return nil, fmt.Errorf("the network must be regtest, signet or mainnet, and not %q", h.Network)
	}
	if h.Challenge != "" {
		challenge, err := hex.DecodeString(h.Challenge)
		if err != nil || network != consensus.Signet {
			return nil, errors.New("a challenge is a script in hex, and only a signet has one")
		}
		if network, err = consensus.CustomSignet(challenge); err != nil {
			return nil, fmt.Errorf("the signet's challenge: %w", err)
		}
	}
	secret, err := hex.DecodeString(h.Secret)
	if err != nil || len(secret) != len(curve.Scalar{}) || curve.Scalar(secret) == (curve.Scalar{}) {
		return nil, errors.New("the secret must be 64 hex digits")
	}
	return &home{dir, network, curve.Scalar(secret), h.Challenge}, nil
}

// makeHome gives a directory a new key. It never replaces one.
func makeHome(dir string, stored homeJSON) (*home, error) {
	secret := curve.NewSecret(rand.Reader)
	stored.Secret = hex.EncodeToString(secret[:])
	h, err := stored.parse(dir)
	if err != nil {
		return nil, err
	}
	if err := store.MakeDurably(vfs.Default, dir); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir, homeFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s has a key already", dir)
	} else if err != nil {
		return nil, err
	}
	return h, errors.Join(json.NewEncoder(f).Encode(stored), f.Sync(), f.Close(), wal.SyncDir(vfs.Default, dir))
}

func openHome(dir, service string) (*home, error) {
	path := filepath.Join(dir, homeFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s; run splicekeeper %s init", dir, homeFile, service)
	} else if err != nil {
		return nil, err
	}
	var stored homeJSON
	if err := json.Unmarshal(text, &stored); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if stored.Service != service {
		return nil, fmt.Errorf("%s is the directory of a %s; each service needs its own", dir, stored.Service)
	}
	h, err := stored.parse(dir)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return h, nil
}

func (h *home) key() curve.Point { return curve.Public(h.secret) }

func (h *home) webhookSecret() webhook.Secret {
	secret := sha256.Sum256(append([]byte("spliced keeper webhook"), h.secret[:]...))
	return secret[:]
}
