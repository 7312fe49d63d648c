package cli

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestAJSONLogSpellsOutIDs(t *testing.T) {
	var line strings.Builder
	peer := ln.NodeID{2, 0xab}
	slog.New(slog.NewJSONHandler(&line, &slog.HandlerOptions{ReplaceAttr: spellOut})).Info("link", "peer", peer, "amount_sat", 5)
	require.Contains(t, line.String(), `"level":"INFO","msg":"link","peer":"`+peer.String()+`","amount_sat":5}`)
}
