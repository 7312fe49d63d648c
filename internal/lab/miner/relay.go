package miner

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// blockLife is how long the relay keeps a block, which is ample for every process to have asked.
	blockLife = time.Minute
	maxBody   = 64 << 20
)

// Relay passes calls on to the chain, and fetches each block once.
type Relay struct {
	// Access is the way to the relay.
	Access
	stalled atomic.Pointer[tips]
	url     string
	client  http.Client
	blocks  sync.Map // a request to the function that returns its reply
}

type reply struct {
	status int
	body   []byte
}

// Relay serves the chain on loopback until the context ends. Without it, each of a host's many
// processes would fetch every block over the network.
func (a Access) Relay(ctx context.Context) (*Relay, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	r := &Relay{Access: a, url: a.URL, client: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}, Timeout: time.Minute}}
	r.URL = "http://" + listener.Addr().String()
	server := &http.Server{Handler: r}
	go server.Serve(listener) //nolint:errcheck // it ends by Close, and the nodes would report any other end
	context.AfterFunc(ctx, func() {
		server.Close()
		r.client.CloseIdleConnections()
	})
	return r, nil
}

func (r *Relay) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxBody))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	password := request.Header.Get("Authorization")
	fetch := func() reply { return r.forward(password, body) }
	// A block is asked for by its hash and by itself, so the same request always has the same reply.
	if bytes.Contains(body, []byte(`"getblock"`)) && bytes.Count(body, []byte(`"method"`)) == 1 {
		key := password + string(body)
		shared, _ := r.blocks.LoadOrStore(key, sync.OnceValue(func() reply {
			got, life := r.forward(password, body), blockLife
			if got.status != http.StatusOK || !bytes.Contains(got.body, []byte(`"error":null`)) {
				life = 0
			}
			time.AfterFunc(life, func() { r.blocks.Delete(key) })
			return got
		}))
		fetch = shared.(func() reply)
	}
	got := fetch()
	if old := r.stalled.Load(); old != nil {
		got.body = old.rewrite(body, got.body)
	}
	w.WriteHeader(got.status)
	_, _ = w.Write(got.body) // a node that has gone asks again
}

func (r *Relay) forward(password string, body []byte) reply {
	request, err := http.NewRequest(http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return reply{status: http.StatusBadGateway}
	}
	request.Header.Set("Authorization", password)
	request.Header.Set("Content-Type", "application/json")
	response, err := r.client.Do(request)
	if err != nil {
		return reply{status: http.StatusBadGateway}
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxBody)); err != nil {
		return reply{status: http.StatusBadGateway}
	}
	return reply{response.StatusCode, body}
}
