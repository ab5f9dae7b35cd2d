package rollout

const ()
