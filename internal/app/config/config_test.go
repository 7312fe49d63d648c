package config

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/lab/openbugs"
)

const network = "network = \"regtest\"\n"

func clustered() *Config {
	c := Default(Hub)
	c.Chain.Password = "\"\\\x01<é>\u2028\x7f"
	c.Cluster = Cluster{Self: 1, Machines: []Machine{{Mesh: "a:1", Peer: "a:2"}, {Mesh: "b:1", Peer: "b:2"}, {Mesh: "[::1]:1", Peer: "[::1]:2"}}}
	return c
}

func TestWrittenFileReadsBackHoweverItIsSaved(t *testing.T) {
	for _, want := range []*Config{Default(Phone), Default(Hub), clustered()} {
		text, err := want.Text()
		require.NoError(t, err)
		windows := strings.ReplaceAll(string(text), "\n", "\r\n")
		wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
		require.NoError(t, err)
		for _, saved := range []string{string(text), "\ufeff" + windows, wide} {
			got, err := Parse([]byte(saved))
			require.NoError(t, err)
			require.Equal(t, want, got)
		}
	}
}

func TestDefaultsFollowTheRole(t *testing.T) {
	hub, err := Parse([]byte(network + `role = "hub"`))
	require.NoError(t, err)
	require.Equal(t, 48, hub.Shards)
	require.Equal(t, time.Hour, hub.Settlement.Every.Duration())
	require.Equal(t, 20*time.Second, hub.Forwarding.Hold())
	phone, err := Parse([]byte(network))
	require.NoError(t, err)
	require.Equal(t, 1, phone.Shards)
	require.Empty(t, phone.PeerAddrs())
	require.Negative(t, phone.Forwarding.Hold())
	_, err = Parse(nil)
	require.ErrorContains(t, err, "network: is required")
	_, err = Parse([]byte(`network = "testnet"`))
	require.ErrorContains(t, err, `must be "regtest", "signet" or "mainnet"`)
}

func TestPastedValuesLoseTheirSpaces(t *testing.T) {
	c, err := Parse([]byte(network + `peer.listen = " a:1 "` + "\n" + `chain = { url = "http://h:1\u00a0", password = " p " }`))
	require.NoError(t, err)
	require.Equal(t, []string{"a:1", "http://h:1", " p "}, []string{c.Peer.Listen, c.Chain.URL, c.Chain.Password})
	c, err = Parse([]byte(network + `role = " hub "` + "\n" + `settlement.every = "never "`))
	require.NoError(t, err)
	require.Equal(t, Default(Hub).Shards, c.Shards)
	require.Equal(t, Never, c.Settlement.Every)
}

func TestMistakesAreNamed(t *testing.T) {
	const three = `{mesh="a:1",peer="a:2"},{mesh="b:1",peer="b:2"},`
	for text, cause := range map[string]string{
		"shard = 3":                              `line 2: unknown key "shard"`,
		"\n[settlement]\nevry = \"1h\"":          `line 4: unknown key "settlement.evry"`,
		"[apis]":                                 `unknown key "apis"`,
		`shards = "many"`:                        "line 2: shards: cannot decode TOML string into int",
		"shards =\u00a03":                        "line 2: has U+00A0",
		"chain.password = “hunter2”":             "line 2: has U+201C",
		"shards = 0":                             "shards: is 0",
		`role = "Hub"`:                           "role: ",
		`log_level = "loud"`:                     "log_level: ",
		"settlement.every = 3600":                "settlement.every",
		`settlement.every = "3600"`:              "settlement.every: ",
		`settlement.every = "0s"`:                "settlement.every: ",
		"settlement.max_members = 301":           "settlement.max_members: ",
		`api.listen = "0.0.0.0:1"`:               "needs api.tls_cert",
		`api.listen = ":1"`:                      "needs api.tls_cert",
		`api.listen = "localhost.example:1"`:     "needs api.tls_cert",
		`api.tls_cert = "c"`:                     "api.tls_key: ",
		`peer.listen = "9735"`:                   "peer.listen: ",
		`chain.url = "http://u:hunter2@h:1"`:     "chain.url: ",
		"chain.password = hunter2":               "line 2",
		`forwarding.hold_for = "20"`:             "forwarding.hold_for: ",
		`settlement.wait_for = "26s"`:            "at most 25s",
		`forwarding.hold_for = "1h"`:             "at most 10m",
		`chain.fees = "NaN"`:                     "chain.fees: ",
		"forwarding.expiry_delta_blocks = 6":     "forwarding.expiry_delta_blocks: ",
		"cluster.machines = [" + three + "]":     "cluster.machines: lists 2",
		"cluster.machines = [{msh = \"a:1\"}]":   "msh",
		"cluster.self = 1":                       "cluster.self: ",
		hubOf(three + `{mesh="a:1",peer="c:2"}`): "cluster.machines[2].mesh: is the same as cluster.machines[0].mesh",
		hubOf(three + `{mesh="c:1",peer=":2"}`):  "cluster.machines[2].peer: ",
	} {
		_, err := Parse([]byte(network + text))
		require.ErrorContains(t, err, cause, text)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func hubOf(machines string) string { return "role = \"hub\"\ncluster.machines = [" + machines + "]" }

func TestSecretsSurviveEditorsButNotOpenPermissions(t *testing.T) {
	d, secrets := Dir(t.TempDir()), NewSecrets(consensus.Regtest)
	require.NoError(t, d.Create(Default(Phone), secrets))
	require.ErrorContains(t, d.Create(Default(Phone), NewSecrets(consensus.Regtest)), "not empty")
	seed, err := d.Seed()
	require.NoError(t, err)
	require.Equal(t, secrets.Seed, seed)

	require.NoError(t, os.WriteFile(d.Path(tokenFile), []byte("\ufeff"+secrets.Token+"\r\n"), 0o600))
	token, err := d.Token()
	require.NoError(t, err)
	require.Equal(t, secrets.Token, token)

	require.NoError(t, os.WriteFile(d.Path(tokenFile), nil, 0o600))
	_, err = d.Token()
	require.ErrorContains(t, err, "at least 16")
	require.NoError(t, os.Chmod(d.SeedPath(), 0o644))
	_, err = d.Seed()
	require.ErrorContains(t, err, "chmod 600")
}

func TestOnlyAClusterMachineClaimsAnEmptyDisk(t *testing.T) {
	d, c, secrets := Dir(t.TempDir()), clustered(), NewSecrets(consensus.Regtest)
	require.NoError(t, d.Create(c, secrets))
	require.NoError(t, os.Remove(d.identityPath()))
	require.ErrorContains(t, d.Claim(c, secrets.Seed), "nothing says whose data this is")

	require.NoError(t, os.RemoveAll(d.Data()))
	require.ErrorContains(t, d.Claim(Default(Hub), secrets.Seed), "will not start afresh")
	require.NoError(t, d.Claim(c, secrets.Seed))
	require.ErrorContains(t, d.Claim(c, keys.Seed{1}), "wrong seed")
	moved := *c
	moved.Cluster.Self = 2
	require.ErrorContains(t, d.Claim(&moved, secrets.Seed), "wrong cluster.self")

	resharded := *c
	resharded.Shards++
	require.NotEqual(t, d.Replica(c, secrets.Seed).Secret, d.Replica(&resharded, secrets.Seed).Secret)
}

func FuzzParse(f *testing.F) {
	text, err := clustered().Text()
	require.NoError(f, err)
	f.Add(text)
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := Parse(data)
		if err != nil {
			return
		}
		text, err := c.Text()
		require.NoError(t, err)
		again, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, c.Chain, again.Chain)
	})
}

// 0.4.0 refuses a file with a key that it does not know, and a machine may go back to it.
func TestTheKeyThatRefusesForwardsIsWrittenOnlyIfItIsSet(t *testing.T) {
	for _, refuse := range []bool{false, true} {
		c, err := Parse([]byte("network = \"regtest\"\nrole = \"phone\"\n"))
		require.NoError(t, err)
		c.Forwarding.Refuse = refuse
		text, err := c.Text()
		require.NoError(t, err)
		require.Equal(t, refuse, strings.Contains(string(text), "\nrefuse = "))
		c, err = Parse(text)
		require.NoError(t, err)
		require.Equal(t, refuse, c.Forwarding.Refuse)
	}
}

func TestOnlyAHubForwardsUnasked(t *testing.T) {
	const server = "role = \"phone\"\n[peer]\nalways_on = true\n[wallet]\nanchor_reserve_sat = 200000\n"
	for text, forwards := range map[string]bool{
		"role = \"hub\"\n": true, "role = \"hub\"\n[forwarding]\nrefuse = true\n": false,
		server: false, server + "[forwarding]\nenable = true\n": true,
	} {
		c, err := Parse([]byte("network = \"regtest\"\n" + text))
		require.NoError(t, err)
		require.Equal(t, forwards, c.Forwards(), text)
	}
	_, err := Parse([]byte("network = \"regtest\"\nrole = \"phone\"\n[forwarding]\nenable = true\n"))
	require.ErrorContains(t, err, "peer.always_on")
}

// 0.6.0 wrote no count of founders.
func TestAFounderStartsOnceItsListHasAnAddedMachine(t *testing.T) {
	d, c, secrets := Dir(t.TempDir()), clustered(), NewSecrets(consensus.Regtest)
	require.Zero(t, c.Cluster.Founders)
	require.NoError(t, d.Create(c, secrets))
	c.Cluster.Machines = append(c.Cluster.Machines, Machine{Mesh: "added:1", Peer: "added:2"})
	require.NoError(t, d.Claim(c, secrets.Seed))
	require.Equal(t, 3, d.Replica(c, secrets.Seed).Founders)

	c.Cluster.Founders = 4
	require.ErrorContains(t, d.Claim(c, secrets.Seed), "wrong cluster.founders")
}

// The settings of 0.6.0 do not count the founders, so the only record of that is on the disk that is lost.
func TestOpenBugAFounderWhoseListHasGrownMiscountsOnAnEmptyDisk(t *testing.T) {
	d, c, secrets := Dir(t.TempDir()), clustered(), NewSecrets(consensus.Regtest)
	require.NoError(t, d.Create(c, secrets))
	c.Cluster.Machines = append(c.Cluster.Machines, Machine{Mesh: "added:1", Peer: "added:2"})
	require.NoError(t, os.RemoveAll(d.Data()))
	require.NoError(t, os.Mkdir(d.Data(), 0o700))
	require.NoError(t, d.Claim(c, secrets.Seed))
	openbugs.Expect(t, "wrench-3", d.Replica(c, secrets.Seed).Founders == 3, "an emptied founder counts the founders as the others do")
}
