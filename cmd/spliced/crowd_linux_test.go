package main

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
)

// crowd opens connections to a machine's API, which each send the same bytes and then neither read nor hang up.
func crowd(m *clitest.Machine, connections int, sent []byte) {
	addr := regexp.MustCompile(`(?m)^listen = "(.+)"`).FindStringSubmatch(m.Read("spliced.toml"))[1]
	var senders sync.WaitGroup
	for range connections {
		conn, err := net.Dial("tcp", addr)
		require.NoError(m, err)
		m.Cleanup(func() { conn.Close() })
		require.NoError(m, conn.(*net.TCPConn).SetReadBuffer(4096))
		senders.Go(func() {
			// The machine may hang up, or stop reading.
			_ = conn.SetWriteDeadline(time.Now().Add(3 * time.Second))
			_, _ = conn.Write(sent)
		})
	}
	senders.Wait()
}

const (
	dataFrame, headersFrame, settingsFrame, pingFrame = 0, 1, 4, 6
	endStream, endHeaders                             = 1, 4
)

func frame(kind, flags byte, stream int, payload []byte) []byte {
	head := binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind))
	return append(binary.BigEndian.AppendUint32(append(head, flags), uint32(stream)), payload...)
}

// preface opens HTTP/2 with a window of zero, so that no answer's body can be sent.
func preface() []byte {
	return append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frame(settingsFrame, 0, 0, []byte{0, 4, 0, 0, 0, 0})...)
}

// streams sends 250 requests over HTTP/2. Their headers are names and values in turn.
func streams(body []byte, whole bool, headers ...string) []byte {
	var block []byte
	for i, text := range append([]string{":scheme", "http"}, headers...) {
		if i%2 == 0 {
			block = append(block, 0)
		}
		if block = append(block, byte(min(len(text), 127))); len(text) >= 127 {
			block = binary.AppendUvarint(block, uint64(len(text)-127))
		}
		block = append(block, text...)
	}
	sent := preface()
	for stream := 1; stream < 500; stream += 2 {
		sent = append(sent, frame(headersFrame, endHeaders, stream, block)...)
		sent = append(sent, frame(dataFrame, map[bool]byte{true: endStream}[whole], stream, body)...)
	}
	return sent
}

func postHead(token, method string, size int, more string) []byte {
	return fmt.Appendf(nil, "POST /spliced.v1.NodeService/%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n"+
		"Content-Type: application/json\r\nContent-Length: %d\r\n%s\r\n", method, token, size, more)
}

func process(m *clitest.Machine) procfs.Proc {
	p, err := procfs.NewProc(m.PID())
	require.NoError(m, err)
	return p
}

func TestNoCrowdAtTheAPIFillsTheMemoryOrLocksOutTheOperator(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector's own memory would be measured")
	}
	spaces := bytes.Repeat([]byte(" "), 1_000_000)
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(slices.Concat([]byte(`{"payment_hash":"`), spaces, []byte(`"}`)))
	require.NoError(t, w.Close())
	items := []byte(`{"channels":[{}` + strings.Repeat(",{}", 330_000) + "]}")
	call := func(token, method string, more ...string) []string {
		return append([]string{
			":method", "POST", ":path", "/spliced.v1.NodeService/" + method, "content-type", "application/json", "authorization", "Bearer " + token,
		}, more...)
	}
	padding := strings.Repeat("x", 8000)

	for name, c := range map[string]struct {
		scope       string
		connections int
		sent        func(token string) []byte
	}{
		"large frames": {"", 999, func(string) []byte { return append(preface(), frame(0x77, 0, 0, spaces)[:999_000]...) }},
		"unread pongs": {"", 200, func(string) []byte {
			return append(preface(), bytes.Repeat(frame(pingFrame, 0, 0, make([]byte, 8)), 100_000)...)
		}},
		"unread probes":   {"", 200, func(string) []byte { return streams(nil, true, ":method", "GET", ":path", "/healthz", "pad", padding) }},
		"unread refusals": {"", 999, func(string) []byte { return streams(spaces[:200], false, call("wrong", "GetInfo")...) }},
		"tiny requests": {"", 999, func(string) []byte {
			sent := preface()
			for stream := 1; stream < 500; stream += 2 {
				sent = append(sent, frame(headersFrame, endStream|endHeaders, stream, []byte{0x82, 0x86, 0x85})...) // GET /index.html
			}
			return sent
		}},
		"malformed requests": {"", 999, func(string) []byte { return streams(nil, true, ":method", "GET", ":path", "/", "connection", "close") }},
		"large bodies": {"read-only", 600, func(token string) []byte {
			return append(postHead(token, "GetInfo", len(spaces)+1, ""), spaces...)
		}},
		"stalled streams": {"read-only", 200, func(token string) []byte {
			return streams(spaces[:200], false, call(token, "GetInfo", "pad", padding)...)
		}},
		"compressed bodies": {"read-only", 20, func(token string) []byte {
			return streams(packed.Bytes(), true, call(token, "GetInvoice", "content-encoding", "gzip")...)
		}},
		"unread answers": {"admin", 200, func(token string) []byte { return streams(nil, true, call(token, "GetInfo", "pad", padding)...) }},
		"many items":     {"admin", 100, func(token string) []byte { return append(postHead(token, "OpenChannels", len(items), ""), items...) }},
	} {
		t.Run(name, func(t *testing.T) {
			m := clitest.NewWorld(t).InitNode("phone", 1)[0]
			clitest.Start(m)
			token := ""
			if c.scope != "" {
				token = strings.TrimSpace(m.Text("token", c.scope))
			}
			crowd(m, c.connections, c.sent(token))
			time.Sleep(time.Second) // for it to take in what the kernel holds
			if c.scope != "admin" {
				m.Text("balance")
			}
			status, err := process(m).NewStatus()
			require.NoError(t, err)
			t.Logf("at most %d MiB were resident", status.VmHWM>>20)
			require.Less(t, status.VmHWM>>20, uint64(400))
		})
	}
}

func TestAFullMachineKeepsDescriptorsForItsDisk(t *testing.T) {
	const files = 1024
	addr := clitest.FreeAddrs(1)
	hub := clitest.NewWorld(t).InitNode("hub", 1, "--hub", "--shards", "2", "--listen", addr)[0]
	hub.Files = files
	clitest.Start(hub)
	crowdIn(t, hub, addr, files)
	require.Contains(t, hub.Logged(), "refusing peers")
	crowd(hub, files/4, postHead(strings.TrimSpace(hub.Text("token", "read-only")), "GetInfo", 2, ""))
	for range 10 {
		time.Sleep(50 * time.Millisecond)
		open, err := process(hub).FileDescriptorsLen()
		require.NoError(t, err)
		require.Less(t, open, files*3/4)
	}

	hub.Text("invoice", "create", "1000sat")
	status, _ := get(hub, "/healthz", "")
	require.Equal(t, http.StatusOK, status)
	require.NotContains(t, hub.Logged(), "too many open files")
}
