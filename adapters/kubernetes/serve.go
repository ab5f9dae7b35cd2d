package main

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"

	"github.com/kobaltline/twin/adapters/kubernetes/stages"
	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const (
	// gateTimeout covers an election of twin's leader, and is below the webhook's timeoutSeconds.
	gateTimeout     = 8 * time.Second
	shutdownTimeout = 10 * time.Second
)

var decisionSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "twin_kubernetes_decision_seconds", Help: "Duration of the answers to the API server and to progressive-delivery controllers.",
	Buckets: prometheus.ExponentialBuckets(0.001, 2.5, 10),
}, []string{"endpoint", "outcome"})

// controller holds no state that twin or the API server lacks, so any number of replicas can run.
type controller struct {
	gate      *client.Client
	cluster   dynamic.Interface
	workloads *workloadIndex
	// stages is nil without --relays.
	stages *stages.Manager
}

type serveOptions struct {
	webhookAddress, httpAddress, certificateFile, keyFile, credentialsDirectory string
	stages                                                                      stages.Config
}

func newServeCommand() *cobra.Command {
	var options serveOptions
	command := &cobra.Command{
		Use: "serve", Short: "Serve the admission webhook, and the gate of Argo Rollouts and Flagger", Args: cobra.NoArgs, RunE: options.run,
		Long: "Serve the admission webhook, and the gate of Argo Rollouts and Flagger. TWIN_CONFIG and TWIN_TOKEN give access to twin, as an admitter.",
	}
	command.Flags().StringVar(&options.webhookAddress, "listen", ":8443", "address of the webhook, with TLS")
	command.Flags().StringVar(&options.httpAddress, "http-listen", ":8080", "address of /healthz, /readyz, /metrics, /argo and /flagger")
	command.Flags().StringVar(&options.certificateFile, "tls-cert", "", "`file` with the webhook's certificate")
	command.Flags().StringVar(&options.keyFile, "tls-key", "", "`file` with its key")
	command.Flags().StringSliceVar(&options.stages.Relays, "relays", nil, "addresses of twin's relays, to update Deployments in stages")
	command.Flags().StringVar(&options.credentialsDirectory, "credentials", "", "with --relays: `directory` of an agent's credentials for all hosts")
	command.Flags().StringVar(&options.stages.Namespace, "namespace", "", "with --relays: the controller's own namespace, which has the state of the updates")
	command.MarkFlagsRequiredTogether("relays", "credentials", "namespace")
	return command
}

// newStageManager returns nil without --relays.
func (o *serveOptions) newStageManager(config *rest.Config, gate *client.Client) (_ *stages.Manager, err error) {
	if len(o.stages.Relays) == 0 {
		return nil, nil
	}
	if o.stages.Identity, err = pki.Load(o.credentialsDirectory); err != nil {
		return nil, api.Errorf(api.CodeInvalidInput, "--credentials: %v", err)
	}
	if subject := o.stages.Identity.Subject(); subject.Role != pki.RoleAgent || !subject.CoversHost(pki.AllHosts) {
		return nil, api.Errorf(api.CodeInvalidInput, "--credentials needs a certificate with --role agent and --hosts '*'")
	}
	cluster, err := kubernetes.NewForConfig(config)
	if err != nil {
		return nil, err
	}
	return stages.NewManager(o.stages, cluster, gate), nil
}

// loadCertificate reads the files for each connection, because they are replaced on renewal, and the API server keeps its connections.
func (o *serveOptions) loadCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(o.certificateFile, o.keyFile)
	if err != nil {
		return nil, api.Errorf(api.CodeInvalidInput, "--tls-cert and --tls-key: %v", err)
	}
	return &certificate, nil
}

func (o *serveOptions) run(command *cobra.Command, _ []string) (err error) {
	c := &controller{}
	if _, err = o.loadCertificate(nil); err != nil {
		return err
	}
	if c.gate, err = client.NewFromEnvironment(); err != nil {
		return err
	}
	defer c.gate.Close()
	config, err := loadClusterConfig(command)
	if err == nil {
		c.cluster, err = dynamic.NewForConfig(config)
	}
	if err == nil {
		c.stages, err = o.newStageManager(config, c.gate)
	}
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(command.Context())
	if c.stages != nil {
		group.Go(func() error {
			c.stages.Run(ctx)
			return nil
		})
	}
	c.workloads = watchWorkloads(ctx, c.cluster)
	for _, server := range []*http.Server{
		{Addr: o.webhookAddress, Handler: c.newWebhookHandler(), TLSConfig: &tls.Config{GetCertificate: o.loadCertificate}},
		{Addr: o.httpAddress, Handler: c.newHTTPHandler()},
	} {
		group.Go(func() error { return serveUntilCanceled(ctx, server) })
	}
	slog.Info("serving", "webhook", o.webhookAddress, "http", o.httpAddress, "version", version)
	return group.Wait()
}

func serveUntilCanceled(ctx context.Context, server *http.Server) (err error) {
	server.ReadTimeout, server.IdleTimeout = 30*time.Second, 10*time.Minute
	stopped := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(stopped)
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		_ = server.Shutdown(ctx) // The process ends either way.
	})
	if server.TLSConfig != nil {
		err = server.ListenAndServeTLS("", "")
	} else {
		err = server.ListenAndServe()
	}
	if !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	<-stopped
	return nil
}

func (c *controller) newHTTPHandler() http.Handler {
	router := http.NewServeMux()
	router.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	// Readiness does not depend on twin: without it, a replica still admits what needs no review, and explains its refusals.
	router.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !c.workloads.hasSynced() {
			http.Error(w, errNotSynced.Error(), http.StatusServiceUnavailable)
		}
	})
	router.Handle("GET /metrics", promhttp.Handler())
	router.HandleFunc("POST /flagger", c.serveFlagger)
	router.HandleFunc("POST /argo", c.serveArgo)
	return router
}

// decide returns the answer of askGate, or a refusal if there is none, and records it.
func decide(ctx context.Context, endpoint string, logger *slog.Logger, askGate func(context.Context) (api.ObjectDecision, error)) api.ObjectDecision {
	ctx, cancel := context.WithTimeout(ctx, gateTimeout)
	defer cancel()
	start, outcome := time.Now(), "refused"
	decision, err := askGate(ctx)
	switch {
	case err != nil:
		decision, outcome = api.ObjectDecision{Reason: "the gate has no answer: " + err.Error()}, "error"
	case decision.RetryAfterSeconds > 0:
		outcome = "pending"
	case decision.Allowed && decision.Rehearsal == "":
		outcome = "ungated"
	case decision.Allowed:
		outcome = "admitted"
	}
	decisionSeconds.WithLabelValues(endpoint, outcome).Observe(time.Since(start).Seconds())
	if outcome != "ungated" {
		logger.Info(outcome, "endpoint", endpoint, "rehearsal", decision.Rehearsal, "reason", decision.Reason)
	}
	return decision
}
