package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
)

const (
	loginTimeout = 10 * time.Minute
	callbackPath = "/callback"
)

const loginHelp = `Sign in through the identity provider of the cluster's policy.

The command prints a link, and waits until the browser returns to a port of this
machine. Later commands of this user use the sign-in for 12 hours, unless
TWIN_TOKEN is set. On a remote machine, forward --port with ssh -L.`

func newLoginCommand() *cobra.Command {
	var port uint16
	command := &cobra.Command{
		Use: "login", Short: "Sign in through your identity provider", Long: loginHelp, Args: cobra.NoArgs,
		RunE: withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
			config, err := client.LoadEnvironmentConfig()
			if err != nil {
				return err
			}
			token, err := authorizeUser(command, cluster, port)
			if err != nil {
				return err
			}
			if err := config.SaveSignIn(token); err != nil {
				return spec.Errorf("", 0, "save the sign-in: %v", err)
			}
			token.Token = ""
			return printResult(command, token, func(output io.Writer) {
				fmt.Fprintf(output, "Signed in as %s (%s) until %s.\n", token.Name,
					strings.Join(append([]string{string(token.Role)}, token.Teams...), ", "), token.ExpiresAt.Local().Format(time.RFC3339))
			})
		}),
	}
	command.Flags().Uint16Var(&port, "port", 0, "port of the redirect URI http://127.0.0.1:PORT/callback (default: any free one)")
	return command
}

func authorizeUser(command *cobra.Command, cluster *client.Client, port uint16) (api.Token, error) {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return api.Token{}, spec.Errorf("", 0, "--port: %v", err)
	}
	defer listener.Close()
	ctx, cancel := context.WithTimeoutCause(command.Context(), loginTimeout, api.Errorf(api.CodeTimeout, "nobody signed in within %v", loginTimeout))
	defer cancel()
	authorization, err := cluster.BeginAuthorization(ctx, "http://"+listener.Addr().String()+callbackPath)
	if err != nil {
		return api.Token{}, err
	}
	printProgress(command, "Open this link in a browser on this machine:\n%s", authorization.URL)
	query, err := waitForCallback(ctx, listener, authorization.State)
	if err != nil {
		return api.Token{}, err
	}
	if authorization.Code = query.Get("code"); authorization.Code == "" {
		return api.Token{}, api.Errorf(api.CodeUnauthenticated, "the identity provider refused the sign-in: %.200q",
			strings.TrimSpace(query.Get("error")+" "+query.Get("error_description")))
	}
	return cluster.FinishAuthorization(ctx, authorization)
}

// waitForCallback returns the query of the first request that has state.
func waitForCallback(ctx context.Context, listener net.Listener, state string) (url.Values, error) {
	queries := make(chan url.Values, 1)
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != callbackPath || r.URL.Query().Get("state") != state {
			http.Error(w, "This is not the sign-in that twin login waits for.", http.StatusBadRequest)
			return
		}
		fmt.Fprintln(w, "The terminal of twin login has the result. You can close this page.")
		select {
		case queries <- r.URL.Query():
		default:
		}
	})}
	go func() { _ = server.Serve(listener) }() // It ends with the listener.
	select {
	case query := <-queries:
		// Shutdown sends the page. It would wait for a browser's spare connection.
		shutdownContext, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = server.Shutdown(shutdownContext)
		return query, nil
	case <-ctx.Done():
		return nil, describeCancellation(ctx)
	}
}

func newLogoutCommand() *cobra.Command {
	return &cobra.Command{
		Use: "logout", Short: "End the sign-in of twin login", Args: cobra.NoArgs,
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (map[string]bool, error) {
			config, err := client.LoadEnvironmentConfig()
			token, found := config.LoadSignIn()
			if err == nil && found {
				if err = cluster.WithToken(token.Token).SignOut(ctx); err == nil {
					err = config.DeleteSignIn()
				}
			}
			return map[string]bool{"was_signed_in": found}, err
		}, func(output io.Writer, _ map[string]bool) { fmt.Fprintln(output, "Signed out.") }),
	}
}
