// Package postgrestest runs real PostgreSQL servers for tests. SPLICED_POSTGRES names the folder of its programs.
package postgrestest

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/proc"
)

// nobody runs the server for a test that runs as root, which PostgreSQL refuses.
const nobody = 65534

// Server is one on a loopback port of its own.
type Server struct {
	t         testing.TB
	bin, data string
	addr      string
	process   *exec.Cmd
}

// Start returns a new primary, or skips the test.
func Start(t testing.TB) *Server {
	bin := os.Getenv("SPLICED_POSTGRES")
	if bin == "" {
		t.Skip("set SPLICED_POSTGRES to the folder that has PostgreSQL's initdb")
	}
	s := newServer(t, bin)
	s.run("initdb", "--username=vault", "--auth=trust", "--no-sync", "--locale=C", s.data)
	s.Launch()
	return s
}

func newServer(t testing.TB, bin string) *Server {
	port, err := proc.ReservePort()
	require.NoError(t, err)
	data, err := os.MkdirTemp("", "postgres") // Only its owner can enter a t.TempDir.
	require.NoError(t, err)
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(data, nobody, nobody))
	}
	s := &Server{t: t, bin: bin, data: data, addr: port.Addr}
	t.Cleanup(func() {
		s.Kill()
		port.Close()
		os.RemoveAll(data)
	})
	return s
}

func (s *Server) command(program string, args ...string) *exec.Cmd {
	c := exec.Command(filepath.Join(s.bin, program), args...)
	c.Dir, c.SysProcAttr = "/", proc.ChildAttributes()
	if os.Geteuid() == 0 {
		c.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	return c
}

func (s *Server) run(program string, args ...string) {
	out, err := s.command(program, args...).CombinedOutput()
	require.NoError(s.t, err, "%s", out)
}

// URL names the database on any of the servers.
func URL(servers ...*Server) string {
	var addrs []string
	for _, s := range servers {
		addrs = append(addrs, s.addr)
	}
	return fmt.Sprintf("postgres://vault@%s/postgres?sslmode=disable", strings.Join(addrs, ","))
}

// Launch starts a server that is not running, and waits until it answers.
func (s *Server) Launch() {
	host, port, _ := net.SplitHostPort(s.addr)
	s.process = s.command("postgres", "-D", s.data, "-h", host, "-p", port, "-k", "", "-c", "max_wal_size=4GB")
	require.NoError(s.t, s.process.Start())
	s.Until("select true")
}

// Kill ends the server as a crash does: it neither checkpoints nor waits for its standby.
func (s *Server) Kill() {
	if s.process != nil {
		_, _ = s.process.Process.Signal(syscall.SIGQUIT), s.process.Wait()
		s.process = nil
	}
}

// Copy returns a server that has a base backup of this one, and is not running. A standby follows it from its launch on.
func (s *Server) Copy(standby bool) *Server {
	c := newServer(s.t, s.bin)
	args := []string{"--dbname", URL(s), "--pgdata", c.data, "--checkpoint=fast", "--no-sync"}
	if standby {
		args = append(args, "--write-recovery-conf")
	}
	c.run("pg_basebackup", args...)
	return c
}

// Standby starts one. If it is synchronous, no commit ends without it.
func (s *Server) Standby(synchronous bool) *Server {
	standby := s.Copy(true)
	standby.Launch()
	if synchronous {
		s.Set("synchronous_standby_names", "*")
		s.Until(`select exists (select from pg_stat_replication where sync_state = 'sync')`)
	}
	return standby
}

// Promote makes a standby the primary.
func (s *Server) Promote() { s.Until("select not pg_is_in_recovery() or pg_promote()") }

// Set changes a setting of the running server.
func (s *Server) Set(name, value string) {
	require.NoError(s.t, s.query(nil, fmt.Sprintf("alter system set %s = '%s'", name, value)))
	s.Until(fmt.Sprintf("select pg_reload_conf() and current_setting('%s') = '%s'", name, value))
}

// Dump returns a function that puts the present tables back, which ends no connection.
func (s *Server) Dump() (restore func()) {
	file := filepath.Join(s.data, "dump")
	s.run("pg_dump", "--dbname", URL(s), "--format=custom", "--file", file)
	return func() { s.run("pg_restore", "--dbname", URL(s), "--clean", "--single-transaction", file) }
}

// Exec runs a statement.
func (s *Server) Exec(statement string) { require.NoError(s.t, s.query(nil, statement)) }

// Suspend stops one kind of the server's processes, until the test ends.
func (s *Server) Suspend(backendType string) {
	var pid int
	require.NoError(s.t, s.query(&pid, fmt.Sprintf("select pid from pg_stat_activity where backend_type = '%s'", backendType)))
	require.NoError(s.t, syscall.Kill(pid, syscall.SIGSTOP))
	s.t.Cleanup(func() { _ = syscall.Kill(pid, syscall.SIGCONT) })
}

// Hang stops the server and all its processes, which close no connection, until the test ends.
func (s *Server) Hang() {
	var pids []int
	require.NoError(s.t, s.query(&pids, "select array_agg(pid) from pg_stat_activity"))
	for _, pid := range append(pids, s.process.Process.Pid) {
		_ = syscall.Kill(pid, syscall.SIGSTOP) // The query's own has ended.
		s.t.Cleanup(func() { _ = syscall.Kill(pid, syscall.SIGCONT) })
	}
}

// Until repeats a query until it answers true.
func (s *Server) Until(query string) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		var holds bool
		err := s.query(&holds, query)
		if holds {
			return
		}
		require.Less(s.t, time.Since(began), 3*time.Minute, "%s: %v", query, err)
	}
}

// Holds reports whether a query answers true.
func (s *Server) Holds(query string) (holds bool) { return s.query(&holds, query) == nil && holds }

func (s *Server) query(into any, query string) error {
	ctx := context.Background()
	conn, err := pgx.Connect(ctx, URL(s))
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if into != nil {
		return conn.QueryRow(ctx, query).Scan(into)
	}
	_, err = conn.Exec(ctx, query)
	return err
}
