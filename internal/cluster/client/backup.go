package client

import (
	"context"
	"io"
	"net/http"
	"os"
)

// DownloadBackup replaces the content of output with a backup archive. After a
// server failure it starts again on another server.
func (c *Client) DownloadBackup(ctx context.Context, output *os.File) error {
	_, err := c.sendWithFailover(ctx, request{method: http.MethodGet, path: "/v1/backup", consume: func(body io.Reader) error {
		size, err := io.Copy(io.NewOffsetWriter(output, 0), body)
		if err != nil {
			return err
		}
		return output.Truncate(size)
	}})
	return err
}
