// Check runs spliced under load and faults, and holds what its clients saw to what the manual
// promises. See README.md.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"harborlane.example/spliced/check/drive"
	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
)

const (
	recordFile = "record.jsonl"
	planFile   = "plan.json"
)

var errBroken = errors.New("a promise was broken")

func main() {
	config := drive.Config{Progress: os.Stdout}
	flag.Uint64Var(&config.Seed, "seed", 0, "the first run's seed, which the next runs count up from (default: a fresh one)")
	flag.IntVar(&config.Phones, "phones", 12, "how many phones, 2 to 200")
	flag.Float64Var(&config.Rate, "rate", 40, "payments a second, 1 to 10000")
	flag.IntVar(&config.Rounds, "rounds", 4, "rounds of load and faults in a run")
	flag.DurationVar(&config.Round, "round", 40*time.Second, "the length of a round")
	flag.BoolVar(&config.Zones, "zones", false, "give the hub six machines in three zones, and destroy one in each round; not with -hosts")
	flag.StringVar(&config.Bin, "bin", "", "a `folder` with spliced and splicelab (default: build them)")
	flag.StringVar(&config.From, "from", "", "a `folder` with the spliced of an earlier release, from which the nodes are upgraded under load; needs 2 rounds, and not with -hosts or -zones")
	flag.StringVar(&config.Dir, "dir", "", "a `folder` that keeps every run's record, logs and data (default: a temporary one, kept if a run fails)")
	runs := flag.Int("runs", 1, "how many runs")
	saved := flag.String("judge", "", "judge this saved `record`, with any hosts' logs that follow the flags, and run nothing")
	flag.Func("hosts", fmt.Sprintf("lay a run out in -dir for these %d IP `addresses`, and run nothing", rig.HostCount), func(list string) error {
		config.Hosts = strings.Split(list, ",")
		if len(config.Hosts) != rig.HostCount || slices.ContainsFunc(config.Hosts, func(h string) bool { return net.ParseIP(h) == nil }) {
			return fmt.Errorf("needs %d IP addresses, with commas between them", rig.HostCount)
		}
		return nil
	})
	flag.IntVar(&config.Here, "here", -1, "play the run in -dir as the host at this `place` in its list, from 0")
	start := flag.Int64("start", 0, "with -here, the Unix `time` at which every host begins")
	flag.Parse()
	if flag.NArg() > 0 && *saved == "" || config.Phones < 2 || config.Phones > 200 || !(config.Rate >= 1 && config.Rate <= 10000) ||
		config.Zones && config.Hosts != nil || config.From != "" && (config.Zones || config.Hosts != nil || config.Here >= 0 || config.Rounds < 2) ||
		config.Rounds < 1 || config.Round <= 0 || *runs < 1 || config.Here >= rig.HostCount || (config.Here >= 0) != (*start > 0) ||
		(config.Hosts != nil || config.Here >= 0) && (config.Dir == "" || config.Bin == "") {
		fmt.Fprintln(os.Stderr, "check takes only these flags. Each number must be in its range, and -hosts and -here need -dir and -bin:")
		flag.PrintDefaults()
		os.Exit(2)
	}
	if config.Seed == 0 {
		config.Seed = 1 + rand.Uint64N(1e9)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	switch {
	case *saved != "":
		err = judgeSaved(*saved, flag.Args())
	case config.Hosts != nil:
		err = lay(config)
	case config.Here >= 0:
		config.Start = time.Unix(*start, 0)
		err = playHere(ctx, config)
	default:
		err = runAll(ctx, config, *runs)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "check:", err)
		os.Exit(1)
	}
}

func judgeSaved(path string, logs []string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	r, err := record.Read(file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var deeds []byte
	for _, log := range logs {
		text, err := os.ReadFile(log)
		if err != nil {
			return err
		}
		deeds = append(deeds, text...)
	}
	if err := r.Merge(bytes.NewReader(deeds)); err != nil {
		return err
	}
	return report(os.Stdout, r, judge.Judge(r))
}

// lay makes the folder of which each host gets a copy.
func lay(config drive.Config) error {
	if err := drive.Lay(config); err != nil {
		return err
	}
	plan, err := json.Marshal(config)
	if err != nil {
		return err
	}
	fmt.Printf("seed %d, in %s\n", config.Seed, config.Dir)
	return os.WriteFile(filepath.Join(config.Dir, planFile), plan, 0o600)
}

// playHere plays one host's part. The verdict needs the logs of all.
func playHere(ctx context.Context, config drive.Config) error {
	plan, err := os.ReadFile(filepath.Join(config.Dir, planFile))
	if err == nil {
		err = json.Unmarshal(plan, &config)
	}
	if err != nil {
		return fmt.Errorf("-dir is not what -hosts laid out: %w", err)
	}
	if config.Here != rig.Clients {
		return drive.Host(ctx, config)
	}
	_, err = play(ctx, config)
	return err
}

func runAll(ctx context.Context, config drive.Config, runs int) (err error) {
	root := config.Dir
	if root == "" {
		if root, err = os.MkdirTemp("", "spliced-check-"); err != nil {
			return err
		}
		defer func() {
			if err == nil {
				err = os.RemoveAll(root)
			}
		}()
	}
	if config.Bin == "" {
		config.Bin = filepath.Join(root, "bin")
		if err := rig.Build(config.Bin); err != nil {
			return err
		}
	}
	for ; runs > 0 && ctx.Err() == nil; runs-- {
		config.Dir = filepath.Join(root, fmt.Sprint("seed-", config.Seed))
		fmt.Printf("seed %d, in %s\n", config.Seed, config.Dir)
		r, failure := play(ctx, config)
		if failure == nil {
			failure = report(os.Stdout, r, judge.Judge(r))
		}
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", config.Dir, failure))
		}
		config.Seed++
	}
	return err
}

// play plays one run, and saves its record beside its logs.
func play(ctx context.Context, config drive.Config) (*record.Record, error) {
	r, err := drive.Run(ctx, config)
	if err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(config.Dir, recordFile))
	if err != nil {
		return nil, err
	}
	return r, errors.Join(r.Write(file), file.Close())
}

// report prints a verdict, and returns errBroken if it has a breach.
func report(w io.Writer, r *record.Record, v judge.Verdict) error {
	for _, what := range slices.Sorted(maps.Keys(v.Seen)) {
		fmt.Fprintf(w, "%8d  %s\n", v.Seen[what], what)
	}
	fmt.Fprintf(w, "longest pause seen %.2f s, slowest convergence %.2f s\n", v.LongestPause, v.SlowestConvergence)
	if v.SlowestConvergence > 15 { // allowed, but worth a look
		fmt.Fprintln(w, "the slowest was", v.SlowestCause)
	}
	if len(r.Load) > 0 {
		fmt.Fprintf(w, "host load %.0f to %.0f, with %d cores in use\n", slices.Min(r.Load), slices.Max(r.Load), r.Cores)
	}
	const shown = 10 // of each promise
	count := map[judge.Promise]int{}
	for _, b := range v.Breaches {
		if count[b.Promise]++; count[b.Promise] <= shown {
			fmt.Fprintln(w, "BROKEN", b)
		}
	}
	if len(count) > 0 {
		fmt.Fprintf(w, "seed %d: FAILED %v\n", r.Seed, count)
		return errBroken
	}
	fmt.Fprintf(w, "seed %d: every promise held\n", r.Seed)
	return nil
}
