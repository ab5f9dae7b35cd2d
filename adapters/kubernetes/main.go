// Command twin-kubernetes connects a Kubernetes cluster to twin's gate. docs/reference/kubernetes.md is its guide.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
	clientcmdapi "k8s.io/client-go/tools/clientcmd/api"
	"k8s.io/klog/v2"

	"github.com/kobaltline/twin/api"
)

// version is set by the release script.
var version = "development"

func main() {
	slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("role", "kubernetes"))
	klog.SetSlogLogger(slog.Default())
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process.
	root := &cobra.Command{
		Use: "twin-kubernetes", Short: "Connect a Kubernetes cluster to twin's gate", Version: version, SilenceErrors: true, SilenceUsage: true,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	root.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return api.Errorf(api.CodeInvalidInput, "%v", err) })
	root.PersistentFlags().String("kubeconfig", "", "kubeconfig `file` (default: the pod's service account)")
	root.AddCommand(newServeCommand(), newExportCommand())
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "twin-kubernetes:", err)
		os.Exit(api.ConvertError(err).Code.ExitCode())
	}
}

// loadClusterConfig never reads a default kubeconfig, whose current context may be any cluster.
func loadClusterConfig(command *cobra.Command) (config *rest.Config, err error) {
	if path, _ := command.Flags().GetString("kubeconfig"); path != "" {
		var loaded *clientcmdapi.Config
		if loaded, err = (&clientcmd.ClientConfigLoadingRules{ExplicitPath: path}).Load(); err == nil {
			config, err = clientcmd.NewDefaultClientConfig(*loaded, nil).ClientConfig()
		}
	} else {
		config, err = rest.InClusterConfig()
	}
	if err != nil {
		return nil, api.Errorf(api.CodeInvalidInput, "no access to a cluster; outside a pod, pass --kubeconfig: %v", err)
	}
	config.QPS, config.UserAgent = -1, "twin-kubernetes/"+version // The API server has its own flow control.
	return config, nil
}
