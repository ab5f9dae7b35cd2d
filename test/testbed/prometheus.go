package testbed

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	prometheusapi "github.com/prometheus/client_golang/api"
	prometheusv1 "github.com/prometheus/client_golang/api/prometheus/v1"
)

// prometheus is a Prometheus server process.
type prometheus struct {
	*process
	url    string
	client prometheusv1.API
}

func startPrometheus(ctx context.Context, directory string, config any) (*prometheus, error) {
	configPath := filepath.Join(directory, "prometheus.json")
	if err := errors.Join(os.MkdirAll(directory, 0o755), WriteJSON(configPath, config)); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	address := listener.Addr().String()
	listener.Close()
	client, err := prometheusapi.NewClient(prometheusapi.Config{Address: "http://" + address})
	if err != nil {
		return nil, err
	}
	server := &prometheus{url: "http://" + address, client: prometheusv1.NewAPI(client)}
	command := exec.Command("prometheus", "--config.file", configPath, "--storage.tsdb.path", directory,
		"--web.listen-address", address)
	server.process, err = startProcess(command, directory+".log")
	if err != nil {
		return nil, err
	}
	err = waitUntil(ctx, "Prometheus answers", func() bool {
		_, _, _, err := server.client.Query(ctx, "up", time.Now())
		return err == nil
	})
	if err != nil {
		server.stop(syscall.SIGKILL)
	}
	return server, err
}

// startMonitoring starts a Prometheus that scrapes the initial hosts every second, until Close.
// It cannot scrape Unix sockets, so a proxy forwards to them.
func (s *System) startMonitoring(ctx context.Context) (err error) {
	routes := http.NewServeMux()
	s.metricsProxy = httptest.NewServer(routes)
	var targets []any
	for _, service := range s.services {
		for _, host := range service.hosts[:service.HostCount] {
			routes.Handle("/"+host.name, &httputil.ReverseProxy{
				Transport: host.client.GetTransport(),
				Rewrite: func(request *httputil.ProxyRequest) {
					request.Out.URL.Scheme, request.Out.URL.Host, request.Out.URL.Path = "http", "localhost", "/metrics"
				},
				ErrorHandler: func(writer http.ResponseWriter, _ *http.Request,
					_ error) {
					writer.WriteHeader(http.StatusBadGateway)
				},
			})
			targets = append(targets, map[string]any{
				"targets": []string{s.metricsProxy.Listener.Addr().String()},
				"labels": map[string]string{"__metrics_path__": "/" + host.name, "instance": host.name,
					"service": service.Name, "zone": host.getZone()},
			})
		}
	}
	s.monitoring, err = startPrometheus(ctx, filepath.Join(s.Directory, "prometheus"), map[string]any{
		"scrape_configs": []any{map[string]any{"job_name": "hosts", "scrape_interval": "1s", "static_configs": targets}},
	})
	return err
}

func (s *System) stopMonitoring() {
	if s.monitoring != nil {
		s.monitoring.stop(syscall.SIGKILL)
	}
	if s.metricsProxy != nil {
		s.metricsProxy.Close()
	}
}
