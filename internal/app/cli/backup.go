package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/backup"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) backupCommand() *cobra.Command {
	c := command("backup FILE", "Write an encrypted backup of the running node")
	c.Long = c.Short + `.

It gets the node's money and books back after all its disks are lost, but it cannot keep the channels open.
The file holds neither the seed nor the settings, so keep a copy of those too. To restore it, use
spliced init --restore SEED --from-backup FILE.

FILE must not exist yet, and appears only once it is whole. If it is -, the backup goes to standard output.`
	verify := c.Flags().Bool("verify", false, "only read FILE, and check that it is whole and is this node's")
	c.RunE = func(c *cobra.Command, args []string) error {
		if *verify {
			return a.withSeed(func(_ context.Context, dir config.Dir, seed keys.Root) error {
				return a.verifyBackup(dir, seed, args[0])
			})(c, args)
		}
		ctx, cancel, err := a.timeoutIfGiven(c)
		if err != nil {
			return err
		}
		defer cancel()
		return a.takeBackup(ctx, args[0])
	}
	return c
}

func (a *app) takeBackup(ctx context.Context, path string) error {
	var size int64
	download := func(out io.Writer) error {
		client, err := a.client()
		if err != nil {
			return err
		}
		stream, err := client.Backup(ctx, &pb.BackupRequest{})
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			if _, err := out.Write(stream.Msg().Data); err != nil {
				return err
			}
			size += int64(len(stream.Msg().Data))
		}
		return stream.Err()
	}
	if path == "-" {
		return download(a.stdout)
	}
	if _, err := os.Lstat(path); err == nil {
		return op.BadField("FILE", "%s exists, and a backup overwrites nothing", path)
	}
	if err := config.CreateFile(path, download); err != nil {
		return err
	}
	a.noteUnwritten(a.tell(map[string]any{"file": path, "bytes": size}, fmt.Sprintf("Wrote %d bytes to %s.", size, path)))
	return nil
}

func (a *app) verifyBackup(dir config.Dir, seed keys.Root, path string) error {
	ring, err := dir.RingOf(seed)
	if err != nil {
		return err
	}
	file, err := backup.Verify(path, ring)
	if err != nil {
		return err
	}
	return a.tell(file.Header, fmt.Sprintf("%s is a whole backup of this node, from %s.", path, file.TakenAt.Format(time.RFC3339)))
}

// tell prints a value as JSON, or else a sentence.
func (a *app) tell(value any, sentence string) error {
	if a.json {
		return json.NewEncoder(a.stdout).Encode(value)
	}
	_, err := fmt.Fprintln(a.stdout, sentence)
	return err
}

// openBackup verifies the file that init is to restore, if there is one, and takes from it the settings that its rows depend on.
func (p *plan) openBackup(ring *keys.Ring) (replica.Backup, error) {
	switch {
	case p.fromBackup == "":
		return nil, nil
	case p.restore == "":
		return nil, op.BadField("--from-backup", "needs the node's seed, with --restore")
	case p.restoreHeight != 0:
		return nil, op.BadField("--restore-height", "is not for --from-backup, which knows how far it had read the chain")
	}
	// It is read once before anything is written, and again for each machine.
	if info, err := os.Stat(p.fromBackup); err == nil && !info.Mode().IsRegular() && !info.IsDir() {
		return nil, op.BadField("--from-backup", "must be a regular file, since it is read more than once; save what the pipe gives first")
	}
	file, err := backup.Verify(p.fromBackup, ring)
	switch {
	case err != nil:
		return nil, op.BadField("--from-backup", "%v", err)
	case p.shards != 0 && p.shards != file.Shards:
		return nil, op.BadField("--shards", "must be %d, as in the backup", file.Shards)
	case (p.hub || p.lone) && !file.Hub:
		return nil, op.BadField("--hub", "does not fit the backup, which is not a hub's")
	}
	p.hub, p.shards = file.Hub, file.Shards
	return file.Groups, nil
}
