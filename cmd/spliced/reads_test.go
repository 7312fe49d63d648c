package main

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
)

func TestNoReadTakesTheMark(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "2", "--listen", clitest.FreeAddrs(1))[0]
	settings, err := config.Dir(hub.Dir).Config()
	require.NoError(t, err)
	api := settings.API.Listen
	clitest.Start(hub)
	hub.Text("webhook", "create", "shop", "http://"+clitest.FreeAddrs(1)+"/events")
	hub.Fund(100_000)
	hub.Stop(syscall.SIGTERM)
	data, original := filepath.Join(hub.Dir, "data"), filepath.Join(w.Root, "original")
	require.NoError(t, os.Rename(data, original))
	require.NoError(t, os.CopyFS(data, os.DirFS(original)))
	before, err := os.ReadFile(hub.MarkPath())
	require.NoError(t, err)
	clitest.Start(hub)
	untouched := func(by string) {
		after, err := os.ReadFile(hub.MarkPath())
		require.NoError(t, err)
		require.True(t, string(before) == string(after), "%s has taken the mark", by)
	}
	ask := func(verb, path, kind, body string) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		r, err := http.NewRequestWithContext(ctx, verb, "http://"+api+path, strings.NewReader(body))
		require.NoError(t, err)
		r.Header = http.Header{"Authorization": {"Bearer " + strings.TrimSpace(hub.Read("token"))}, "Content-Type": {kind}}
		answer, err := http.DefaultClient.Do(r)
		require.NoError(t, err, path)
		_, _ = answer.Body.Read(make([]byte, 1)) // A stream has no end.
		require.NoError(t, answer.Body.Close())
		untouched(path)
	}

	reads, asked := regexp.MustCompile(`^(Get|List|Quote|Subscribe|Export|Decode|Verify|Backup$|Recover$)`), 0
	protoregistry.GlobalFiles.RangeFilesByPackage("spliced.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				method := service.Methods().Get(j)
				path := "/" + string(service.FullName()) + "/" + string(method.Name())
				switch {
				case !reads.MatchString(string(method.Name())):
					continue
				case method.IsStreamingServer():
					ask(http.MethodPost, path, "application/connect+json", "\x00\x00\x00\x00\x02{}")
				default:
					ask(http.MethodPost, path, "application/json", "{}")
				}
				asked++
			}
		}
		return true
	})
	require.Greater(t, asked, 30)
	ask(http.MethodGet, "/status", "", "")
	ask(http.MethodGet, "/metrics", "", "")
	hub.Stop(syscall.SIGTERM)
	untouched("the webhook, or the stop")
}
