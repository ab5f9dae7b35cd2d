package controller_test

import (
	"fmt"

	"github.com/kobaltline/twin/controller"
)

func ExampleCustomSettings_Lookup() {
	settings := controller.AutoscalerSettings{Custom: `{"max_step":"4"}`}
	fmt.Println(settings.Custom.Lookup("max_step"))
	_, err := settings.Custom.Lookup("min_step")
	fmt.Println(err)
	// Output:
	// 4 <nil>
	// setting "min_step" is not declared under the controller's `settings` in fleet.yaml
}
