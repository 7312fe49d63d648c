package cli

import (
	"context"
	"errors"
	"net"
	"net/http"
	"reflect"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/sys/descriptors"
	"harborlane.example/spliced/internal/sys/webserver"
)

// serveMetrics serves the registry that it returns until ctx ends, unless address is empty.
func serveMetrics(ctx context.Context, address string) (*prometheus.Registry, error) {
	registry := prometheus.NewRegistry()
	if address == "" {
		return registry, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := webserver.New(routes, 10*time.Second, descriptors.Ours().API)
	context.AfterFunc(ctx, func() { server.Close() })
	go server.Serve(listener) //nolint:errcheck // It ends only when it is closed.
	return registry, nil
}

// measured times a service's calls.
type measured struct {
	link.Service
	seconds *prometheus.HistogramVec
}

func measure(s link.Service, registry *prometheus.Registry) link.Service {
	m := measured{s, prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "splicekeeper_call_seconds", Help: "Calls, by whether they were answered, refused, or failed in the store.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
	}, []string{"call", "result"})}
	registry.MustRegister(m.seconds)
	return m
}

func (m measured) Call(ctx context.Context, caller curve.Point, request any) (any, error) {
	began, result := time.Now(), "answered"
	answer, err := m.Service.Call(ctx, caller, request)
	if _, refused := errors.AsType[*link.Refusal](err); refused {
		result = "refused"
	} else if err != nil {
		result = "failed"
	}
	m.seconds.WithLabelValues(reflect.TypeOf(request).Elem().Name(), result).Observe(time.Since(began).Seconds())
	return answer, err
}
