package promimport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	promapi "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/config"
	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

const (
	maxAttemptCount   = 4
	initialRetryDelay = 500 * time.Millisecond
	// responseGrace lets the server report its own timeout, after which the query can be split.
	responseGrace    = 10 * time.Second
	maxWarningCount  = 50
	maxRedirectCount = 5
)

// errQueryTooLarge marks a query that exceeded a server limit and may succeed in smaller parts.
var errQueryTooLarge = errors.New("the query exceeds a limit of the server")

var errPartialResult = errors.New("the result may be partial")

// limitMessagePattern matches the ways in which Prometheus and compatible servers word a limit.
var limitMessagePattern = regexp.MustCompile(`(?i)too many|exceed|limit|timed out|timeout`)

// syntaxMessagePattern matches the ways in which they word a request that they cannot parse.
var syntaxMessagePattern = regexp.MustCompile(`parse error|cannot parse|unparsed data`)

// quotedSeriesPattern matches the labels of the series that a message quotes, also escaped or truncated ones.
var quotedSeriesPattern = regexp.MustCompile(`\{\w+=[^}]*`)

// quotedQueryPattern matches the queries that VictoriaMetrics repeats before the cause of an error.
var quotedQueryPattern = regexp.MustCompile(`(query=|cannot evaluate )"(?:[^"\\]|\\.)*"`)

// server sends requests to one Prometheus. It is safe for concurrent use.
type server struct {
	options    *Options
	window     snapshot.Window
	httpClient *http.Client
	api        promv1.API
	displayURL string // without credentials
	queryCount atomic.Int64
	// getServiceName returns the name of the service that a label of a series refers to.
	getServiceName func(labels model.Metric, label string) string
	// callSplitter is nil unless a label can refer to several services.
	callSplitter *callSplitter
	// splitLabels holds the instantQuery.splitLabel of the expressions that a preset gives to options.
	splitLabels map[string]string

	mutex    sync.Mutex
	warnings map[string]bool
}

func newServer(options *Options, window snapshot.Window) (*server, error) {
	address, err := url.Parse(options.URL)
	if err != nil || address.Host == "" || address.Scheme != "http" && address.Scheme != "https" {
		return nil, spec.Errorf("", 0, "--prometheus must be an http:// or https:// URL, such as http://prometheus:9090")
	}
	httpClient, err := newHTTPClient(options, address.User)
	if err != nil {
		return nil, spec.Errorf(options.HTTPConfigFile, 0, "invalid HTTP client configuration: %v", err)
	}
	if httpClient.CheckRedirect == nil { // It is set if follow_redirects is false.
		httpClient.CheckRedirect = checkRedirect
	}
	address.User = nil
	client, err := promapi.NewClient(promapi.Config{Address: address.String(), Client: httpClient})
	if err != nil {
		return nil, spec.Errorf("", 0, "--prometheus: %v", err)
	}
	created := &server{
		options: options, window: window, httpClient: httpClient, displayURL: address.String(), warnings: map[string]bool{},
		splitLabels:    map[string]string{},
		getServiceName: func(labels model.Metric, label string) string { return string(labels[model.LabelName(label)]) },
	}
	created.api = promv1.NewAPI(partialResultClient{client, created})
	return created, nil
}

// partialResultClient treats VictoriaMetrics's mark of a partial result, which the client library ignores, as a warning.
type partialResultClient struct {
	promapi.Client
	server *server
}

var partialMarkPattern = regexp.MustCompile(`"isPartial"\s*:\s*true`)

func (c partialResultClient) Do(ctx context.Context, request *http.Request) (*http.Response, []byte, error) {
	response, body, err := c.Client.Do(ctx, request)
	if err == nil && partialMarkPattern.Match(body) {
		err = c.server.checkWarnings("a query", promv1.Warnings{"the response has isPartial: true"})
	}
	return response, body, err
}

func newHTTPClient(options *Options, user *url.Userinfo) (*http.Client, error) {
	clientConfig := config.DefaultHTTPClientConfig
	if options.HTTPConfigFile != "" {
		loaded, _, err := config.LoadHTTPConfigFile(options.HTTPConfigFile)
		if err != nil {
			return nil, err
		}
		clientConfig = *loaded
	}
	if user != nil {
		password, _ := user.Password()
		clientConfig.BasicAuth = &config.BasicAuth{Username: user.Username(), Password: config.Secret(password)}
	}
	if options.BearerTokenFile != "" {
		if _, err := os.Stat(options.BearerTokenFile); err != nil {
			return nil, err
		}
		clientConfig.Authorization = &config.Authorization{CredentialsFile: options.BearerTokenFile}
	}
	if err := clientConfig.Validate(); err != nil {
		return nil, err
	}
	return config.NewClientFromConfig(clientConfig, "twin", config.WithUserAgent("twin"))
}

// checkRedirect admits only a redirect that keeps the origin and the method. The client library
// would send the credentials to any scheme and port of the host, and custom headers to any host.
func checkRedirect(request *http.Request, previous []*http.Request) error {
	first, target := previous[0], url.URL{Scheme: request.URL.Scheme, Host: request.URL.Host, Path: request.URL.Path}
	if target.Scheme == first.URL.Scheme && target.Host == first.URL.Host && request.Method == first.Method && len(previous) <= maxRedirectCount {
		return nil
	}
	return spec.Errorf("", 0, "--prometheus redirects to %.300s; pass the final URL, up to /api/v1", target.String())
}

// sendRequest calls request, with retries after transient failures. subject names it in errors. If the caller
// can halve the request, isDivisible skips the retries of one that may be too large.
func (s *server) sendRequest(ctx context.Context, subject string, isDivisible bool, request func(context.Context) (promv1.Warnings, error)) error {
	for attempt := 1; ; attempt++ {
		s.queryCount.Add(1)
		requestContext, cancel := context.WithTimeout(ctx, s.options.QueryTimeout+responseGrace)
		warnings, err := request(requestContext)
		cancel()
		if err == nil {
			return s.checkWarnings(subject, warnings)
		}
		isTransient, err := classifyError(fmt.Sprintf("%s on %s", subject, s.displayURL), err)
		if !isTransient || attempt == maxAttemptCount || isDivisible && errors.Is(err, errQueryTooLarge) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(initialRetryDelay << (attempt - 1)):
		}
	}
}

func classifyError(subject string, err error) (isTransient bool, classified error) {
	if errors.Is(err, errPartialResult) {
		return true, err
	}
	if redirect, isRedirect := errors.AsType[*spec.InputError](err); isRedirect {
		return false, redirect
	}
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return false, spec.Errorf("", 0, "%s: %v; set tls_config.ca_file in --http-config", subject, err)
	}
	response, isResponse := errors.AsType[*promv1.Error](err)
	if !isResponse {
		return true, fmt.Errorf("%s: %w", subject, err)
	}
	// The client library exposes an HTTP status only in its message.
	hasStatus := func(status int) bool { return strings.HasSuffix(response.Msg, fmt.Sprint(" error: ", status)) }
	message := strings.TrimSpace(fmt.Sprintf("%.500s %.300s", quotedQueryPattern.ReplaceAllString(response.Msg, "${1}..."), response.Detail))
	switch {
	case hasStatus(http.StatusUnauthorized) || hasStatus(http.StatusForbidden):
		return false, spec.Errorf("", 0, "%s: authentication failed (%s); give credentials with --bearer-token-file or --http-config",
			subject, message)
	case hasStatus(http.StatusTooManyRequests) || hasStatus(http.StatusBadGateway) ||
		hasStatus(http.StatusServiceUnavailable) && !strings.Contains(message, `"errorType"`): // a proxy's, whatever its text
		return true, fmt.Errorf("%s: %s", subject, message)
	case hasStatus(http.StatusNotFound) || response.Type == promv1.ErrBadResponse:
		return false, spec.Errorf("", 0, "%s: the reply is not from a Prometheus API (%s); the URL must end before /api/v1", subject, message)
	case hasStatus(http.StatusRequestEntityTooLarge) || hasStatus(http.StatusRequestURITooLong) || hasStatus(http.StatusGatewayTimeout) ||
		limitMessagePattern.MatchString(quotedSeriesPattern.ReplaceAllString(message, "")) && !syntaxMessagePattern.MatchString(message):
		return hasStatus(http.StatusGatewayTimeout) || response.Type == promv1.ErrServer, fmt.Errorf("%s: %w: %s", subject, errQueryTooLarge, message)
	case response.Type == promv1.ErrServer:
		return true, fmt.Errorf("%s: %s", subject, message)
	}
	return false, spec.Errorf("", 0, "%s: %s", subject, message)
}

func (s *server) checkWarnings(subject string, warnings promv1.Warnings) error {
	for _, warning := range warnings {
		// Some Prometheus versions send informational notes as warnings.
		if !s.options.AllowPartial && !strings.HasPrefix(warning, "PromQL info:") {
			return fmt.Errorf("%s on %s: %w: %.500s; pass --allow-partial to accept it", subject, s.displayURL, errPartialResult, warning)
		}
		s.addWarning(fmt.Sprintf("%s: %.500s", subject, warning))
	}
	return nil
}

func (s *server) addWarning(warning string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.warnings) < maxWarningCount {
		s.warnings[warning] = true
	}
}

// warnAboutNames records that the named hosts or services have a problem, unless names is empty.
func (s *server) warnAboutNames(problem string, names []string) {
	if len(names) > 0 {
		s.addWarning(problem + ": " + telemetry.SummarizeNames(slices.Compact(slices.Sorted(slices.Values(names)))))
	}
}

func (s *server) listWarnings() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.warnings))
}
