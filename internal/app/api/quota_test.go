package api

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/lab/simchain"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

var lesser = []config.Scope{config.InvoiceOnly, config.ReadOnly}

// withoutMajority is one machine of three, on which nearly every call waits.
func withoutMajority(t *testing.T) *node.Node {
	mesh, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	host, err := replica.Open(replica.Config{
		Dir: t.TempDir(), Workers: 1, Machines: []string{"a", "b", "c"}, Secret: [32]byte{1}, Listener: mesh,
		Dial: func(context.Context, string) (net.Conn, error) { return nil, errors.New("down") },
	})
	require.NoError(t, err)
	t.Cleanup(func() { host.Close() })
	n, err := node.Start(node.Config{
		Ring: keys.NewRing(keys.Seed{1}), Params: &chaincfg.RegressionNetParams, Host: host, PeerAddrs: []string{"a:1", "b:1", "c:1"},
		Chain: simchain.New(time.Now()).Source(), Shards: 4, Coordinator: true,
	})
	require.NoError(t, err)
	t.Cleanup(n.Close)
	return n
}

func (f *front) grantOf(scope config.Scope) *grant {
	return &f.tokens.builtIn[slices.IndexFunc(f.tokens.builtIn, func(g grant) bool { return g.scope == scope })]
}

func (f *front) await(t *testing.T, scope config.Scope, done func(usage) bool) {
	q := f.grantOf(scope).quota
	require.Eventually(t, func() bool {
		q.mu.Lock()
		defer q.mu.Unlock()
		return done(q.used)
	}, time.Minute, 5*time.Millisecond)
}

func operatorGetsThrough(t *testing.T, url string) {
	_, err := NewClient(url, token, nil).GetCluster(t.Context(), &pb.GetClusterRequest{})
	require.NoError(t, err)
	probe := dial(t, url)
	fmt.Fprint(probe, "GET /healthz HTTP/1.1\r\nHost: hub\r\n\r\n")
	require.Equal(t, http.StatusOK, probe.answer())
}

// stall sends all but the last byte of a request of the given size.
func (l line) stall(token string, size int) {
	fmt.Fprintf(l, "POST /spliced.v1.NodeService/GetInfo HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer %s\r\n"+
		"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", token, size, strings.Repeat(" ", size-1))
}

func (l line) answer() int {
	response, err := http.ReadResponse(l.reader, nil)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestWaitingCallsAreBoundedForEachTokenAndEndAtAStop(t *testing.T) {
	stop, stopNow := context.WithCancel(t.Context())
	defer stopNow()
	url, f := listen(stop, t, withoutMajority(t))
	ended := make(chan error)
	request := &pb.GetInvoiceRequest{PaymentHash: strings.Repeat("11", 32)}
	for _, scope := range lesser {
		f.grantOf(scope).pace.SetBurst(2 * ScopedCalls)
		f.grantOf(scope).pace.SetLimit(1e9)
		client := NewClient(url, scope.Token(token), nil)
		for i := range ScopedCalls {
			go func() {
				_, err := client.GetInvoice(t.Context(), request)
				ended <- err
			}()
			if i%100 == 0 { // or each would dial
				f.await(t, scope, func(u usage) bool { return u.calls > i })
			}
		}
		f.await(t, scope, func(u usage) bool { return u.calls == ScopedCalls })
		_, err := client.GetInvoice(t.Context(), request)
		require.Equal(t, "busy", Detail(err).Code)
		require.True(t, Detail(err).Retryable)
		require.EqualValues(t, 1000, Detail(err).RetryAfterMs)
	}
	operatorGetsThrough(t, url)
	_, err := NewClient(url, token, nil).OverrideRestart(t.Context(), &pb.OverrideRestartRequest{ThisDiskIsCurrent: true})
	require.NoError(t, err)

	stopNow()
	for range len(lesser) * ScopedCalls {
		require.Equal(t, "no_answer", Detail(<-ended).Code)
	}
	f.await(t, config.ReadOnly, func(u usage) bool { return u == usage{} })
}

func TestAReadOnlyTokenLeavesTheOperatorItsStreams(t *testing.T) {
	url, _ := serve(t)
	for _, scope := range []config.Scope{config.ReadOnly, config.Admin} {
		client := NewClient(url, scope.Token(token), nil)
		for range MaxStreams {
			_, failure := subscribe(t, client, &pb.SubscribeEventsRequest{})
			require.Nil(t, failure)
		}
		_, failure := subscribe(t, client, &pb.SubscribeEventsRequest{})
		require.Equal(t, "busy", failure.Code)
	}
}

func TestStalledRequestsLeaveTheOperatorAConnection(t *testing.T) {
	url, f := listen(t.Context(), t, withoutMajority(t))
	for _, scope := range lesser {
		for range MaxConnections / 2 {
			dial(t, url).stall(scope.Token(token), 10)
		}
		f.await(t, scope, func(u usage) bool { return u.calls == MaxConnections/2 })
	}
	operatorGetsThrough(t, url)
}

func TestStalledBodiesFillOnlyTheirOwnTokensBytes(t *testing.T) {
	url, f := listen(t.Context(), t, withoutMajority(t))
	const size, fit = 1_000_000, ScopedBytes/(copies*MaxRequestBytes) - 1
	var stalled []line
	for i := range fit {
		stalled = append(stalled, dial(t, url))
		stalled[i].stall(config.ReadOnly.Token(token), size)
	}
	f.await(t, config.ReadOnly, func(u usage) bool { return u.bytes > fit*copies*size })
	late := dial(t, url)
	go late.stall(config.ReadOnly.Token(token), size)
	require.Equal(t, http.StatusTooManyRequests, late.answer())

	status, _, _ := post(t, url, "Bearer "+token, "GetInfo", strings.Repeat(" ", size))
	require.Equal(t, http.StatusOK, status)
	for _, l := range stalled {
		l.Close()
	}
	f.await(t, config.ReadOnly, func(u usage) bool { return u == usage{} })
}

func TestABodyMustArriveInTimeButACallMayTakeLonger(t *testing.T) {
	const timeout = time.Second
	url, _ := listen(t.Context(), t, withoutMajority(t), func(s *http.Server) {
		require.Equal(t, RequestTimeout, s.ReadTimeout)
		s.ReadTimeout = timeout
	})
	for _, version := range []int{1, 2} {
		t.Run(fmt.Sprint("HTTP ", version), func(t *testing.T) {
			t.Parallel()
			protocols := new(http.Protocols)
			protocols.SetHTTP1(version == 1)
			protocols.SetUnencryptedHTTP2(version == 2)
			transport := &http.Transport{Protocols: protocols}
			failure := func(body io.Reader) string {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/spliced.v1.NodeService/GetWallet", body)
				require.NoError(t, err)
				request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + token}, "Connect-Timeout-Ms": {"2500"}}
				response, err := transport.RoundTrip(request)
				require.NoError(t, err)
				defer response.Body.Close()
				text, _ := io.ReadAll(response.Body)
				return string(text)
			}
			body, feed := io.Pipe()
			defer feed.Close()
			go fmt.Fprint(feed, "{")
			require.Contains(t, failure(body), "did not arrive whole")
			require.Contains(t, failure(strings.NewReader("{}")), "no answer before the deadline")
		})
	}
}

func TestACompressedBodyIsChargedForWhatItMayBecome(t *testing.T) {
	url, f := listen(t.Context(), t, withoutMajority(t))
	send := func(spaces int) (status int, code string) {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		_, _ = w.Write(bytes.Repeat([]byte(" "), spaces))
		require.NoError(t, w.Close())
		l := dial(t, url)
		fmt.Fprintf(l, "POST /spliced.v1.NodeService/GetInfo HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer %s\r\n"+
			"Content-Type: application/json\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s", token, packed.Len(), &packed)
		response, err := http.ReadResponse(l.reader, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode, response.Header.Get("Spliced-Code")
	}
	status, _ := send(MaxRequestBytes)
	require.Equal(t, http.StatusOK, status)
	status, code := send(MaxRequestBytes + 1)
	require.Equal(t, []any{http.StatusTooManyRequests, ""}, []any{status, code})

	f.grantOf(config.Admin).quota.add(usage{bytes: MaxBytes - MaxRequestBytes})
	_, code = send(MaxRequestBytes)
	require.Equal(t, "busy", code)
	status, _ = send(10)
	require.Equal(t, http.StatusOK, status)
}

func TestLongAnswersAreBuiltAFewAtATime(t *testing.T) {
	url, f := listen(t.Context(), t, withoutMajority(t))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	client := NewClient(url, config.ReadOnly.Token(token), nil)
	q := f.grantOf(config.ReadOnly).quota
	for range maxTurns - 1 {
		_, err := q.awaitTurn(ctx, "GetCluster")
		require.NoError(t, err)
	}
	_, err := client.GetCluster(ctx, &pb.GetClusterRequest{})
	require.NoError(t, err)
	turns, err := q.awaitTurn(ctx, "GetCluster")
	require.NoError(t, err)

	brief, cancelBrief := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancelBrief()
	_, err = client.GetCluster(brief, &pb.GetClusterRequest{})
	require.Equal(t, "no_answer", Detail(err).Code)
	operatorGetsThrough(t, url)
	turns.Release(1)
	_, err = client.GetCluster(ctx, &pb.GetClusterRequest{})
	require.NoError(t, err)
}

func TestTheOldestRequestInAnOverflowPoolIsEvicted(t *testing.T) {
	var p overflowPool
	oldest, far := net.Pipe()
	other, _ := net.Pipe()
	leaveOldest := p.enter(oldest, 0)
	go func() { // As a request does, it ends with its connection.
		_, _ = oldest.Read(make([]byte, 1))
		leaveOldest()
	}()
	var leaves []func()
	for range overflowBytes/requestOverhead - 1 {
		leaves = append(leaves, p.enter(other, 0))
	}
	require.NoError(t, far.SetDeadline(time.Time{}), "it is still open")
	leaves = append(leaves, p.enter(other, 0))
	require.ErrorIs(t, far.SetDeadline(time.Time{}), io.ErrClosedPipe)
	require.NoError(t, other.SetDeadline(time.Time{}))
	for _, leave := range leaves {
		leave()
	}
	require.Zero(t, p.bytes)
}
