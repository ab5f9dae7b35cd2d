// Package panics converts recovered panics into errors.
package panics

import "fmt"

// ConvertToError returns a result of recover as an error. It keeps an error as it is, so that errors.Is finds its cause.
func ConvertToError(value any) error {
	if err, isError := value.(error); isError {
		return err
	}
	return fmt.Errorf("%v", value)
}
