package testbed

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// gatewayTimeout is the time after which HAProxy answers 504 in place of a host.
const gatewayTimeout = minute

func (s *System) getBalancerSocket(serviceName string) string {
	return filepath.Join(s.Directory, serviceName+".sock")
}

// startBalancer runs HAProxy with a disabled server for every host that a service can have.
func (s *System) startBalancer(ctx context.Context) error {
	var text strings.Builder
	fmt.Fprintf(&text, "global\n nbthread 1\n maxconn 8000\n stats socket %s/haproxy.admin level admin\n", s.Directory)
	fmt.Fprintf(&text, "defaults\n mode http\n balance roundrobin\n retries 0\n http-reuse always\n"+
		" timeout connect 1s\n timeout client 1h\n timeout server %dms\n", s.Speed.ToReal(gatewayTimeout).Milliseconds())
	for _, service := range s.services {
		fmt.Fprintf(&text, "listen %s\n bind unix@%s\n", service.Name, s.getBalancerSocket(service.Name))
		for _, host := range service.hosts {
			fmt.Fprintf(&text, " server %s unix@%s disabled\n", host.name, host.getSocketPath())
		}
	}
	configPath := filepath.Join(s.Directory, "haproxy.cfg")
	err := os.WriteFile(configPath, []byte(text.String()), 0o644)
	if err != nil {
		return err
	}
	s.balancer, err = startProcess(exec.Command("haproxy", "-db", "-f", configPath), filepath.Join(s.Directory, "haproxy.log"))
	if err != nil {
		return err
	}
	return waitUntil(ctx, "HAProxy answers", func() bool {
		_, err := s.sendBalancerCommand("show info")
		return err == nil
	})
}

func (s *System) sendBalancerCommand(command string) (string, error) {
	connection, err := net.Dial("unix", filepath.Join(s.Directory, "haproxy.admin"))
	if err != nil {
		return "", err
	}
	defer connection.Close()
	deadlineError := connection.SetDeadline(time.Now().Add(startTimeout))
	_, writeError := fmt.Fprintln(connection, command)
	response, readError := io.ReadAll(connection)
	return string(response), errors.Join(deadlineError, writeError, readError)
}

// updateBalancer routes to the listed hosts that are ready. If those are under half, it routes to every
// listed host that accepts connections, as Envoy's panic mode does.
func (s *service) updateBalancer() error {
	listed := s.selectHosts(func(h *host) bool { return h.isListed })
	readyCount := len(s.selectHosts(func(h *host) bool { return h.isListed && h.isReady }))
	isPanicMode := 2*readyCount < len(listed)
	for _, host := range s.hosts {
		isRouted := host.isListed && (host.isReady || isPanicMode && host.isListening())
		if isRouted == host.isRouted {
			continue
		}
		host.isRouted = isRouted
		verb := "disable"
		if isRouted {
			verb = "enable"
		}
		if _, err := s.system.sendBalancerCommand(fmt.Sprintf("%s server %s/%s", verb, s.Name, host.name)); err != nil {
			return err
		}
	}
	return nil
}

// requestCounts are HAProxy's totals for one service. A late reply fails in the caller only.
type requestCounts struct{ total, failed int }

func (s *System) readRequestCounts() (map[string]requestCounts, error) {
	response, err := s.sendBalancerCommand("show stat -1 1 -1") // the frontends
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(strings.NewReader(response)).ReadAll()
	if err != nil || len(rows) == 0 {
		return nil, errors.Join(fmt.Errorf("HAProxy's statistics are %q; expected CSV", response), err)
	}
	counts := map[string]requestCounts{}
	for _, row := range rows[1:] {
		total, totalError := strconv.Atoi(row[slices.Index(rows[0], "req_tot")])
		failed, failedError := strconv.Atoi(row[slices.Index(rows[0], "hrsp_5xx")])
		if err := errors.Join(totalError, failedError); err != nil {
			return nil, err
		}
		counts[row[0]] = requestCounts{total, failed}
	}
	return counts, nil
}
