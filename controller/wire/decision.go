package wire

import (
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobaltline/twin/controller"
)

// Field numbers of the Decision message.
const (
	decisionStateField   = 1
	decisionActionsField = 2
	decisionWakeField    = 3
	decisionErrorField   = 4
)

// AppendDecision appends the protobuf encoding of decision to buffer.
func AppendDecision(buffer []byte, decision *controller.Decision) []byte {
	buffer = appendBytes(buffer, decisionStateField, decision.State)
	for _, action := range decision.Actions {
		buffer = appendScalarMessage(buffer, decisionActionsField, int64(action.Kind), int64(action.Target), int64(action.Count))
	}
	wake := decision.Wake
	return appendScalarMessage(buffer, decisionWakeField, wake.At, encodeBool(wake.OnChange), wake.Below, wake.AtLeast)
}

// AppendDecisionError appends a Decision message that reports a controller's error.
func AppendDecisionError(buffer []byte, message string) []byte {
	if message == "" {
		message = "unspecified error"
	}
	return appendBytes(buffer, decisionErrorField, message)
}

// ParseDecision overwrites decision with the message in data, which it does not
// alias. errorMessage is not empty if the message reports a controller's error.
func ParseDecision(data []byte, decision *controller.Decision) (errorMessage string, err error) {
	decision.Reset()
	_, err = parseMessage(data, func(field protowire.Number, value []byte) error {
		switch field {
		case decisionStateField:
			decision.State = append(decision.State[:0], value...)
		case decisionActionsField:
			v, err := parseMessage(value, nil)
			if v[1] < 0 || v[1] > math.MaxUint8 {
				return fmt.Errorf("unknown action kind %d", v[1])
			}
			decision.Actions = append(decision.Actions, controller.Action{Kind: controller.ActionKind(v[1]), Target: int(v[2]), Count: int(v[3])})
			return err
		case decisionWakeField:
			v, err := parseMessage(value, nil)
			decision.Wake = controller.Wake{At: v[1], OnChange: v[2] != 0, Below: v[3], AtLeast: v[4]}
			return err
		case decisionErrorField:
			errorMessage = string(value)
		}
		return nil
	})
	return errorMessage, err
}
