package migrate_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/migrate"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

var quiet = slog.New(slog.DiscardHandler)

// witness is an App that reports the rows that it starts on, and answers every call.
type witness struct{}

func startWitness(report func(group.Index, grouptest.Store)) group.Start {
	return func(env group.Env) group.App {
		rows := grouptest.Store{}
		env.Scan(nil, nil, func(key, value []byte) bool {
			if key[0] != 0xff || string(key) == keyspace.Version || string(key) == keyspace.Machines { // the rest are Raft's
				rows.Put(key, value)
			}
			return true
		})
		report(env.Self(), rows)
		return witness{}
	}
}

func (witness) Stop() {}

func (witness) Step(events []any) (wake time.Time) {
	for _, event := range events {
		if call, ok := event.(*group.Call); ok {
			call.Reply(&op.Done{})
		}
	}
	return wake
}

// rowByRow starts a group on old rows, which it migrates at one for each record.
func rowByRow(old grouptest.Store, seen *grouptest.Store) (*grouptest.World, *grouptest.Group) {
	w := grouptest.New(1)
	g := w.NewNode().Add(group.Control, migrate.BeforeInBatchesOf(quiet, 1, startWitness(func(_ group.Index, rows grouptest.Store) { *seen = rows })))
	g.Stop()
	disk := g.Disk()
	disk.Drop("")
	for key, value := range old {
		disk.Put(key, value)
	}
	g.SetDisk(disk)
	*seen = nil
	g.Restart()
	return w, g
}

func requireResumable(t *testing.T, old grouptest.Store) (crashes int) {
	var seen grouptest.Store
	_, g := rowByRow(old, &seen)
	for ; seen == nil; crashes++ {
		require.Less(t, crashes, 10*len(old))
		g.Commit()
		g.Step() // which is lost
		g.Crash()
	}
	require.Equal(t, migrated(t, old), seen)
	return crashes
}

func TestAMigrationResumesAfterEveryRow(t *testing.T) {
	old := fullRows(t)
	delete(old, keyspace.RaftForks)
	require.Greater(t, requireResumable(t, old), 50)
}

type connection struct{ dropped bool }

func (c *connection) Dropped() { c.dropped = true }

func TestEventsWaitForTheMigration(t *testing.T) {
	var seen grouptest.Store
	w, g := rowByRow(fullRows(t), &seen)
	c := new(connection)
	g.Step(c)
	g.Crash()
	require.True(t, c.dropped)

	call := g.Call(&op.Mark{})
	w.Turn()
	require.Nil(t, call.Answer)
	w.Advance(time.Second)
	require.Equal(t, &op.Done{}, call.Answer)
}

func TestWritingAnUndeclaredKeyIsFatal(t *testing.T) {
	start := migrate.Before(quiet, func(env group.Env) group.App {
		env.Put([]byte(keyspace.Wallet), []byte{1})
		env.Put([]byte("w?"), []byte{1})
		return witness{}
	})
	require.PanicsWithValue(t, `the key "w?" belongs to no table of package keyspace`, func() { grouptest.New(1).NewNode().Add(group.Control, start) })
}

func TestAShardServesAfterAMigrationOfManyRecords(t *testing.T) {
	const splices = 5000
	w := rig.New(t, 1)
	n := w.Node("phone", rig.Options{})
	w.Run()
	disk, row := n.Backup(), fullRows(t)["Ets"]
	for _, d := range disk {
		d.Drop("")
	}
	for i := range splices {
		disk[1].Put(fmt.Sprintf("Ets%016d", i), row)
	}
	n.Restore(disk)
	call := n.Groups[1].Call(&op.ListRows{Table: op.SpliceTable, Limit: 2 * splices})
	w.Advance(time.Second)
	listed := grouptest.Store{}
	for _, r := range call.Answer.(*op.Rows).Rows {
		listed["Ets"+string(r.Key)] = r.Value
	}
	require.Len(t, listed, splices)
	checkReadable(t, listed)
}
