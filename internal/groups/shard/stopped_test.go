package shard_test

import (
	"reflect"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAStoppedGroupIsFreedBeforeTheNextBlock(t *testing.T) {
	w, hub, _ := rig.Star(t, 1, 2, rig.Options{Shards: 1})
	envs := map[group.Index]weak.Pointer[byte]{}
	for index, g := range hub.Groups {
		envs[group.Index(index)] = weak.Make((*byte)(reflect.ValueOf(g.Env()).UnsafePointer()))
	}
	require.Len(t, envs, 2)
	hub.Crash()
	w.Run()
	runtime.GC()
	runtime.GC() // A sync.Pool keeps its items through one collection.
	for index, env := range envs {
		require.Nil(t, env.Value(), "the Env of group %d", index)
	}
	runtime.KeepAlive(w)
}
