package config

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"runtime"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/cluster/freshness"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/replica/lastword"
)

// Dir is the directory of one machine of a node.
type Dir string

const (
	configFile = "spliced.toml"
	seedFile   = "seed"
	tokenFile  = "token"
	// oldTokenFile is there during a rotation.
	oldTokenFile = "token.old"
	dataDir      = "data"

	minTokenBytes = 16
	maxWordBytes  = 64 << 10
)

// Secrets are what all the machines of a node share.
type Secrets struct {
	Seed  keys.Root
	Token string
	// OldTokens has one during a rotation.
	OldTokens []string
	// Password, if set, encrypts the seed in the directory.
	Password string
	// KeptElsewhere leaves the seed out of the directory.
	KeptElsewhere bool
	// Unvouched says that the seed is given as new, but was not made just now.
	Unvouched bool
	// Backup, if set, has the records that a new node begins with.
	Backup replica.Backup
	// Inherited, if set, says that those come from a vault, and are no stale backup.
	Inherited *replica.Inheritance
	// Tenancy is set if a restore has claimed the wallet at a vault.
	Tenancy *Tenancy
	// Formers are those of the device that it has taken over from.
	Formers []Tenancy
}

// NewSecrets makes the secrets of a new node.
func NewSecrets(network *consensus.Network) Secrets {
	return Secrets{Seed: newSeed(network), Token: rand.Text()}
}

// Path resolves a name that may be relative to the directory.
func (d Dir) Path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(string(d), name)
}

// Data returns the directory that holds all that the node writes while it runs.
func (d Dir) Data() string { return d.Path(dataDir) }

// Replica returns the settings of the Host that keeps this machine's records.
func (d Dir) Replica(c *Config, seed keys.Root) replica.Config {
	// The key depends on the fixed settings, so that a machine which disagrees about them cannot join.
	secret := seed.Ring(c.Consensus()).Secret("mesh", fmt.Appendf(nil, "%s %s %d", c.Network, c.Role, c.Shards))
	return replica.Config{
		Dir: d.records(), Self: c.Cluster.Self, Machines: c.meshAddrs(), Founders: c.Cluster.Founders, Secret: secret, Memory: lastword.Folder,
		StateDir: cmp.Or(c.StateDir, hostStateDir()), FromSeed: c.Wallet.RestoreHeight != 0,
		BeganAlone: c.Cluster.BeganAlone, Replicas: c.Cluster.Replicas, Zones: c.zones(),
		ContainPanics: !c.ShipsToVault(), // The vault follows one life of each group in a process.
	}
}

// hostStateDir follows the XDG Base Directory Specification. It is empty for a user who has no home.
func hostStateDir() string {
	if state := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(state) {
		return filepath.Join(state, "spliced")
	}
	// On a phone Go names a home that is not the app's own.
	if runtime.GOOS == "android" || runtime.GOOS == "ios" {
		return ""
	}
	home, err := os.UserHomeDir()
	if err != nil { // Some supervisors set no HOME.
		if account, err := user.Current(); err == nil {
			home = account.HomeDir
		}
	}
	if home == "" {
		return ""
	}
	return filepath.Join(home, ".local", "state", "spliced")
}

// CheckStateDir refuses to run a node that has no place for its freshness mark, since it would take a stale backup for current.
func (c *Config) CheckStateDir() error {
	if cmp.Or(c.StateDir, hostStateDir()) == "" {
		return errors.New("there is no home directory for the freshness mark; set state_dir, or StateDir in an app, to a lasting folder that is not backed up")
	}
	return nil
}

// Contains reports whether a path lies in the directory, and so would be backed up with it.
func (d Dir) Contains(path string) bool {
	inside, err := filepath.Rel(realPath(string(d)), realPath(path))
	return path != "" && err == nil && filepath.IsLocal(inside)
}

// realPath makes a path absolute, and follows the symlinks in as much of it as exists.
func realPath(path string) string {
	absolute, err := filepath.Abs(path)
	if err != nil || filepath.Dir(absolute) == absolute {
		return cmp.Or(absolute, path)
	}
	if target, err := filepath.EvalSymlinks(absolute); err == nil {
		return target
	}
	return filepath.Join(realPath(filepath.Dir(absolute)), filepath.Base(absolute))
}

// DeclareStale tells a stopped machine that its data has been restored from a backup.
func (d Dir) DeclareStale() error { return freshness.DeclareStale(d.records()) }

// DeclareCurrent tells a machine that cannot tell a move from a restore that its data has only been moved.
func (d Dir) DeclareCurrent() error { return freshness.DeclareCurrent(d.records()) }

// GossipFile is the cache of the public graph. It may be deleted at any time.
func (d Dir) GossipFile() string { return d.Path("gossip.cache") }

// AuditFolder holds the audit records that are on their way to the control group.
func (d Dir) AuditFolder() string { return d.Path("audit-spool") }

func (d Dir) records() string { return filepath.Join(d.Data(), "records") }

// Config reads and checks the settings.
func (d Dir) Config() (*Config, error) {
	if err := d.checkFinished(); err != nil {
		return nil, err
	}
	path := d.Path(configFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(filepath.Join(d.Path("machine0"), configFile)); err == nil {
			return nil, fmt.Errorf("%s holds a folder for each machine; name one, as in --dir %s", d, d.Path("machine0"))
		}
		return nil, fmt.Errorf("%s does not exist; name a node's directory with --dir, or make one with `spliced init`", path)
	}
	if err != nil {
		return nil, err
	}
	c, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// HasConfig reports whether the directory may have settings. A caller's has only a token.
func (d Dir) HasConfig() bool {
	_, err := os.Stat(d.Path(configFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// Token reads the API's token.
func (d Dir) Token() (string, error) { return d.readToken(tokenFile) }

// AdminTokens returns those that the API accepts: the present one, and during a rotation the one before.
func (d Dir) AdminTokens() ([]string, error) {
	token, err := d.ScopedToken(Admin)
	if err != nil {
		return nil, err
	}
	switch old, err := d.readToken(oldTokenFile); {
	case errors.Is(err, fs.ErrNotExist):
		return []string{token}, nil
	case err != nil:
		return nil, err
	case scopeOf(old) != Admin:
		return nil, fmt.Errorf("%s holds the %s token, and must hold the admin one", d.Path(oldTokenFile), scopeOf(old))
	default:
		return []string{token, old}, nil
	}
}

func (d Dir) readToken(file string) (string, error) {
	token, err := d.readSecret(file)
	if err != nil {
		return "", err
	}
	if len(token) < minTokenBytes || bytes.ContainsFunc([]byte(token), func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", fmt.Errorf("%s must hold one word of at least %d ASCII characters", d.Path(file), minTokenBytes)
	}
	return token, nil
}

// ScopedToken derives a scope's token. It refuses if the directory's own token is of another narrow scope.
func (d Dir) ScopedToken(scope Scope) (string, error) {
	token, err := d.Token()
	switch held := scopeOf(token); {
	case err != nil || held == scope:
		return token, err
	case held != Admin:
		return "", fmt.Errorf("%s holds the %s token, and this needs the %s one", d.Path(tokenFile), held, scope)
	}
	return scope.Token(token), nil
}

func (d Dir) readSecret(name string) (string, error) {
	if err := checkPrivate(d.Path(name)); err != nil {
		return "", err
	}
	return ReadWord(d.Path(name))
}

// checkPrivate lets the file's group in, since that is how a container is given a mounted secret.
func checkPrivate(path string) error {
	info, err := os.Stat(path)
	if err == nil && info.Mode().Perm()&0o007 != 0 && runtime.GOOS != "windows" {
		return fmt.Errorf("%s is open to other users; run: chmod 600 %s", path, path)
	}
	return err
}

// ReadWord reads a file that holds one value, without what an editor puts around it.
func ReadWord(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxWordBytes+1))
	if err != nil {
		return "", err
	}
	if len(data) > maxWordBytes {
		return "", fmt.Errorf("%s must hold one value, and is larger than %d bytes", path, maxWordBytes)
	}
	data, err = plainText(data)
	return string(bytes.TrimSpace(data)), err
}
