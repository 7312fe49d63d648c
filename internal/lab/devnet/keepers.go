package devnet

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	keeper "harborlane.example/spliced/internal/app/splicekeeper/cli"
)

// keepers runs splicekeeper's services inside this process, each in a directory on which that program works too.
type keepers struct {
	life    context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
}

// enrolment is what a node needs to use a service.
type enrolment struct{ address, token string }

// start serves a "vault" or a "tower" at addr. flags are those of its run command.
func (k *keepers) start(parent, service, addr string, flags ...string) (enrolment, error) {
	if k.life == nil {
		k.life, k.stop = context.WithCancel(context.Background())
	}
	dir := "--dir=" + filepath.Join(parent, service)
	var printed []string
	for _, args := range [][]string{{service, "init", dir}, {service, "token", "devnet", "--uses=1000000", dir}} {
		var out, complaint bytes.Buffer
		if keeper.Main(k.life, args, &out, &complaint) != 0 {
			return enrolment{}, fmt.Errorf("%s", strings.TrimSpace(complaint.String()))
		}
		printed = append(printed, strings.TrimSpace(out.String()))
	}
	log, err := os.OpenFile(filepath.Join(parent, service+".log"), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return enrolment{}, err
	}
	k.running.Go(func() {
		defer log.Close()
		keeper.Main(k.life, append([]string{service, "run", dir, "--listen=" + addr}, flags...), log, log)
	})
	return enrolment{printed[0] + "@" + addr, printed[1]}, nil
}

func (k *keepers) close() {
	if k.stop != nil {
		k.stop()
	}
	k.running.Wait()
}
