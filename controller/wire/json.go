package wire

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/kobaltline/twin/controller"
)

// JSON is the codec whose frames are lines that each hold one JSON object.
type JSON struct{}

type jsonRequests struct {
	Version        int64                            `json:"version"`
	ID             int64                            `json:"id"`
	Autoscaler     []controller.AutoscalerInput     `json:"autoscaler,omitempty"`
	Repair         []controller.RepairInput         `json:"repair,omitempty"`
	Pusher         []controller.PusherInput         `json:"pusher,omitempty"`
	NodeAutoscaler []controller.NodeAutoscalerInput `json:"node_autoscaler,omitempty"`
}

type jsonResponses struct {
	ID        int64           `json:"id"`
	Decisions []*jsonDecision `json:"decisions"`
}

type jsonDecision struct {
	controller.Decision
	Error string `json:"error,omitempty"`
}

// Name implements Codec.
func (JSON) Name() string { return "json" }

// ReadFrame implements Codec.
func (JSON) ReadFrame(reader *bufio.Reader) ([]byte, error) {
	var line []byte
	for len(line) <= MaxFrameBytes {
		fragment, err := reader.ReadSlice('\n')
		line = append(line, fragment...)
		switch {
		case len(line) > 0 && line[0] != '{':
			return nil, fmt.Errorf("%w: line %.80q is not a JSON object", ErrInvalidFrame, line)
		case errors.Is(err, io.EOF) && len(line) > 0:
			return nil, io.ErrUnexpectedEOF
		case !errors.Is(err, bufio.ErrBufferFull):
			return line, err
		}
	}
	return nil, fmt.Errorf("%w: line exceeds %d bytes", ErrFrameTooLarge, MaxFrameBytes)
}

// AppendRequests implements Codec.
func (JSON) AppendRequests(buffer []byte, batch Batch) ([]byte, error) {
	document := jsonRequests{Version: Version, ID: batch.ID}
	var err error
	switch batch.Role {
	case controller.RoleAutoscaler:
		document.Autoscaler, err = Autoscaler.parseInputs(batch.Messages)
	case controller.RoleRepair:
		document.Repair, err = Repair.parseInputs(batch.Messages)
	case controller.RolePusher:
		document.Pusher, err = Pusher.parseInputs(batch.Messages)
	case controller.RoleNodeAutoscaler:
		document.NodeAutoscaler, err = NodeAutoscaler.parseInputs(batch.Messages)
	}
	if err != nil {
		return nil, err
	}
	return appendLine(buffer, document)
}

// ParseRequests implements Codec. It ignores unknown fields, so that inputs can
// gain fields within a protocol version.
func (JSON) ParseRequests(frame []byte) (Batch, error) {
	var document jsonRequests
	if err := json.Unmarshal(frame, &document); err != nil {
		return Batch{}, err
	}
	batch := Batch{ID: document.ID}
	err := errors.Join(
		checkVersion(document.Version),
		Autoscaler.addInputs(&batch, document.Autoscaler),
		Repair.addInputs(&batch, document.Repair),
		Pusher.addInputs(&batch, document.Pusher),
		NodeAutoscaler.addInputs(&batch, document.NodeAutoscaler),
	)
	return batch, err
}

// AppendResponses implements Codec.
func (JSON) AppendResponses(buffer []byte, batch Batch) ([]byte, error) {
	document := jsonResponses{ID: batch.ID, Decisions: make([]*jsonDecision, len(batch.Messages))}
	for index, message := range batch.Messages {
		decision := new(jsonDecision)
		var err error
		if decision.Error, err = ParseDecision(message, &decision.Decision); err != nil {
			return nil, err
		}
		document.Decisions[index] = decision
	}
	return appendLine(buffer, document)
}

// ParseResponses implements Codec. It rejects unknown fields, because a
// misspelled one would silently change the decision.
func (JSON) ParseResponses(frame []byte) (Batch, error) {
	var document jsonResponses
	decoder := json.NewDecoder(bytes.NewReader(frame))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&document); err != nil {
		return Batch{}, err
	}
	if trailing := bytes.TrimSpace(frame[decoder.InputOffset():]); len(trailing) > 0 {
		return Batch{}, fmt.Errorf("%.80q follows the JSON object", trailing)
	}
	batch := Batch{ID: document.ID, Messages: make([][]byte, len(document.Decisions))}
	for index, decision := range document.Decisions {
		switch {
		case decision == nil:
			return Batch{}, fmt.Errorf("decisions[%d] is null", index)
		case decision.Error != "":
			batch.Messages[index] = AppendDecisionError(nil, decision.Error)
		default:
			batch.Messages[index] = AppendDecision(nil, &decision.Decision)
		}
	}
	return batch, nil
}

func appendLine(buffer []byte, document any) ([]byte, error) {
	output := bytes.NewBuffer(buffer)
	err := json.NewEncoder(output).Encode(document)
	return output.Bytes(), err
}

func (s Schema[S, O]) parseInputs(messages [][]byte) ([]controller.Input[S, O], error) {
	inputs := make([]controller.Input[S, O], len(messages))
	for index, message := range messages {
		if err := s.ParseInput(message, &inputs[index]); err != nil {
			return nil, fmt.Errorf("%s input %d: %w", s.Role, index, err)
		}
	}
	return inputs, nil
}

func (s Schema[S, O]) addInputs(batch *Batch, inputs []controller.Input[S, O]) error {
	for index := range inputs {
		if err := batch.addRequest(s.Role, s.AppendInput(nil, &inputs[index])); err != nil {
			return err
		}
	}
	return nil
}
