package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/cluster/client"
)

type runFunction = func(command *cobra.Command, arguments []string) error

// withClient returns a RunE function that passes run the environment's client.
func withClient(run func(*cobra.Command, *client.Client, []string) error) runFunction {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := client.NewFromEnvironment()
		if err != nil {
			return err
		}
		defer cluster.Close()
		return run(command, cluster, arguments)
	}
}

// callAndPrint returns a RunE function that makes one API call and prints its document.
func callAndPrint[Document any](
	call func(context.Context, *client.Client, []string) (Document, error), writeText func(io.Writer, Document),
) runFunction {
	return withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		document, err := call(command.Context(), cluster, arguments)
		if err != nil {
			return err
		}
		return printResult(command, document, func(output io.Writer) { writeText(output, document) })
	})
}
