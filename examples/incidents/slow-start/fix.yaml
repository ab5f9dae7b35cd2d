name: preload-prices-with-longer-grace
services: [orders]
set: {startup_time: 240s, repair.startup_grace: 6m}
