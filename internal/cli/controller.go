package cli

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/sdk"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers/autoscaler"
	"github.com/kobaltline/twin/internal/model/controllers/nodeautoscaler"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
	"github.com/kobaltline/twin/internal/model/controllers/repair"
)

const controllerCheckHelp = `Run a controller on generated inputs, validate every decision, and repeat them
all in a second process in reverse order. This finds a controller that reads the
clock, depends on map order, keeps hidden state, crashes, hangs or writes invalid
output. Its roles and codec are detected unless --role and --codec name them.

The exit code is 0 if the controller passes and 1 if it is faulty.`

func newControllerCommand() *cobra.Command {
	return newCommandGroup("controller", "Run and test controller processes", newControllerServeCommand(), newControllerCheckCommand())
}

func newControllerServeCommand() *cobra.Command {
	return &cobra.Command{
		Use:       "serve autoscaler|repair|pusher|node_autoscaler",
		Short:     "Run a stock controller as a process on stdin and stdout, with either codec",
		Args:      cobra.ExactArgs(1),
		ValidArgs: []string{"autoscaler", "repair", "pusher", "node_autoscaler"},
		RunE: func(command *cobra.Command, arguments []string) error {
			role, err := controller.ParseRole(arguments[0])
			if err != nil {
				return spec.Errorf("", 0, "%v", err)
			}
			stock := [controller.RoleCount]sdk.Controllers{
				controller.RoleAutoscaler:     {Autoscaler: autoscaler.Controller{}},
				controller.RoleRepair:         {Repair: repair.Controller{}},
				controller.RolePusher:         {Pusher: pusher.Controller{}},
				controller.RoleNodeAutoscaler: {NodeAutoscaler: nodeautoscaler.Controller{}},
			}
			return sdk.Serve(command.InOrStdin(), command.OutOrStdout(), stock[role])
		},
	}
}

func newControllerCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check [flags] -- COMMAND...",
		Short: "Test a controller for nondeterminism and protocol violations",
		Long:  controllerCheckHelp,
		Args:  cobra.MinimumNArgs(1),
	}
	roleNames := command.Flags().StringSlice("role", []string{"autoscaler", "repair", "pusher", "node_autoscaler"}, "roles to try")
	codecNames := command.Flags().StringSlice("codec", []string{"json", "protobuf"}, "codecs to try")
	timeout := command.Flags().Duration("timeout", process.DefaultTimeout, "time limit for one batch")
	configPath := command.Flags().String("config", "", "fleet.yaml that declares the controller's polling, inputs, resolution and settings")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options, err := parseControllerCheckOptions(arguments, *roleNames, *codecNames)
		if err != nil {
			return spec.Errorf("", 0, "%v", err)
		}
		options.Timeout = *timeout
		if *timeout <= 0 || len(options.Roles) == 0 || len(options.Codecs) == 0 {
			return spec.Errorf("", 0, "--timeout must be positive, and --role and --codec must not be empty")
		}
		if *configPath != "" {
			if options.Declarations, err = spec.LoadControllers(*configPath); err != nil {
				return err
			}
		}
		if options.RequiredRoles, err = listRequiredRoles(command, options, filepath.Dir(*configPath)); err != nil {
			return err
		}
		results, err := process.Check(command.Context(), options)
		if err != nil {
			return err
		}
		return printControllerCheck(command, results)
	}
	return command
}

// listRequiredRoles returns the roles that --role names, and those that --config declares for the checked command.
// A declared role has its declared codec, unless --codec is set.
func listRequiredRoles(command *cobra.Command, options process.CheckOptions, configDirectory string) (map[controller.Role][]wire.Codec, error) {
	required := map[controller.Role][]wire.Codec{}
	for _, role := range options.Roles {
		declaration := options.Declarations[spec.ControllerName(role.String())]
		isDeclared := isDeclaredCommand(options.Command, declaration, configDirectory)
		if isDeclared && !command.Flags().Changed("codec") {
			codec, err := wire.ParseCodec(declaration.Codec)
			if err != nil {
				return nil, err
			}
			required[role] = []wire.Codec{codec}
		} else if isDeclared || command.Flags().Changed("role") {
			required[role] = options.Codecs
		}
	}
	return required, nil
}

// isDeclaredCommand reports whether arguments end with the executable and the arguments of declaration. An
// interpreter may precede them.
func isDeclaredCommand(arguments []string, declaration spec.ControllerProcess, configDirectory string) bool {
	index, declaredPath := len(arguments)-len(declaration.Args)-1, declaration.Executable
	if declaration.IsStock() || index < 0 || !slices.Equal(arguments[index+1:], declaration.Args) {
		return false
	}
	if !filepath.IsAbs(declaredPath) {
		declaredPath = filepath.Join(configDirectory, declaredPath)
	}
	checkedPath := arguments[index]
	if index == 0 {
		checkedPath, _ = exec.LookPath(checkedPath) // parseControllerCheckOptions has found it.
	}
	declared, declaredErr := os.Stat(declaredPath)
	checked, checkedErr := os.Stat(checkedPath)
	return declaredErr == nil && checkedErr == nil && os.SameFile(declared, checked)
}

func parseControllerCheckOptions(arguments, roleNames, codecNames []string) (process.CheckOptions, error) {
	options := process.CheckOptions{Command: arguments}
	for _, name := range roleNames {
		role, err := controller.ParseRole(name)
		if err != nil {
			return options, err
		}
		options.Roles = append(options.Roles, role)
	}
	for _, name := range codecNames {
		codec, err := wire.ParseCodec(name)
		if err != nil {
			return options, err
		}
		options.Codecs = append(options.Codecs, codec)
	}
	_, err := exec.LookPath(arguments[0])
	return options, err
}

func printControllerCheck(command *cobra.Command, results []process.CheckResult) error {
	isFaulty := slices.ContainsFunc(results, func(result process.CheckResult) bool { return result.Status == process.CheckFailed })
	status := process.CheckPassed
	if isFaulty {
		status = process.CheckFailed
	}
	err := printResult(command, map[string]any{"status": status, "controllers": results}, func(output io.Writer) {
		for _, result := range results {
			switch result.Status {
			case process.CheckFailed:
				fmt.Fprintf(output, "FAIL  %v\n", result.Fault)
			case process.CheckSkipped:
				reason, _, _ := strings.Cut(result.Fault.Detail, " for the input ")
				fmt.Fprintf(output, "SKIP  %s controller, taken as not implemented: %.100s\n", result.Role, reason)
			case process.CheckPassed:
				fmt.Fprintf(output, "PASS  %s controller, %s codec: %d valid and repeatable decisions\n", result.Role, result.Codec, result.DecisionCount)
				fmt.Fprintf(output, "      %d have the same actions as the stock controller's\n", result.StockMatchCount)
				if result.StockDifference != "" {
					fmt.Fprintf(output, "      first difference: %s\n", result.StockDifference)
				}
			}
		}
	})
	if err == nil && isFaulty {
		return exitFailed
	}
	return err
}
