// Package replication runs a replica. Only its signatures exist so far.
package replication

import (
	"context"
	"errors"
	"log/slog"
	"net/http"

	"github.com/kobaltline/twin/internal/ledger/storage"
)

const (
	PathPrefix      = "/peer/ledger/"
	MaxCommandBytes = 16 << 20
)

var ErrUnavailable = errors.New("ledger is unavailable")

type Config struct {
	Storage storage.Options
	Index   int
	Peers   []string
	Client  *http.Client
	Logger  *slog.Logger
	Apply   func(*storage.Batch, []byte) ([]byte, error)
}

type Status struct {
	Address string `json:"address"`
	// State is leader, follower, candidate, recovering, disk_full, stopped or unreachable.
	State string `json:"state"`
	// Leader is the address of the leader, or empty.
	Leader       string `json:"leader,omitempty"`
	Term         uint64 `json:"term"`
	LastIndex    uint64 `json:"last_index"`
	AppliedIndex uint64 `json:"applied_index"`
	WaitingFor   string `json:"waiting_for,omitempty"`
}

func (s Status) IsLeader() bool { return s.State == "leader" }

type Node struct{}

func Start(Config) (*Node, error)                                 { return nil, errors.ErrUnsupported }
func (*Node) Close() error                                        { return nil }
func (*Node) Done() <-chan struct{}                               { return nil }
func (*Node) Err() error                                          { return nil }
func (*Node) Handler() http.Handler                               { return nil }
func (*Node) GetStatus() Status                                   { return Status{} }
func (*Node) ListReplicas(context.Context) []Status               { return nil }
func (*Node) Subscribe([]storage.Table) (<-chan struct{}, func()) { return nil, nil }
func (*Node) WaitForReadIndex(context.Context) error              { return ErrUnavailable }
func (*Node) ReadLocal(func(*storage.Reader) error) error         { return ErrUnavailable }
func (*Node) Propose(context.Context, []byte) ([]byte, error)     { return nil, ErrUnavailable }
